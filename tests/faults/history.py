"""The record of what clients sent to one volume and what they got back.

A history is a set of files with one JSON event per line. Each event is written before the action
that it announces, so the history stays valid when its writer is killed.
"""

import json
import math
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

# A sector's value is the id of the write that filled it, or one of these two.
ZERO_VALUE = 0
CORRUPT_VALUE = -1

Outcome = Literal["ok", "error", "disconnected"]


@dataclass
class Operation:
    """One request. `outcome` is None and `end_ns` is infinite if no completion was recorded."""

    client: str
    connection_index: int
    first_sector: int
    sector_count: int
    written_value: int | None  # None for a read.
    start_ns: float
    end_ns: float = math.inf
    outcome: Outcome | None = None
    read_values: list[int] = field(default_factory=list)


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    # By client: its URI, which identifies an attachment.
    uris: dict[str, str] = field(default_factory=dict)
    # By client: the time until which its attachment certainly owned the volume.
    owned_until_ns: dict[str, float] = field(default_factory=dict)
    # By client: the time from which its attachment certainly no longer owned the volume.
    fenced_from_ns: dict[str, float] = field(default_factory=dict)
    # By client: the time from which an abort may have returned the volume to its attachment.
    restored_from_ns: dict[str, float] = field(default_factory=dict)
    # By sector. Sectors beyond the list began as zeros.
    initial_values: list[int] = field(default_factory=list)

    def get_initial_value(self, sector: int) -> int:
        return self.initial_values[sector] if sector < len(self.initial_values) else ZERO_VALUE


class HistoryWriter:
    """Appends events to `path`. Times are CLOCK_REALTIME, which separate machines can share."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def record_uri(self, client: str, uri: str) -> None:
        self._append_event("uri", client, uri=uri)

    def record_request(self, client: str, request_id: int, connection_index: int,
                       sectors: range, written_value: int | None) -> None:
        self._append_event("request", client, id=request_id, connection=connection_index,
                           sector=sectors.start, count=len(sectors), value=written_value)

    def record_completion(self, client: str, request_id: int, outcome: Outcome,
                          read_values: list[int]) -> None:
        self._append_event("completion", client, id=request_id, outcome=outcome,
                           values=read_values)

    def record_ownership_change(self, client: str) -> None:
        """Called before a command that may take the volume from an owning client."""
        self._append_event("ownership_change", client)

    def record_fence(self, client: str) -> None:
        """Called after a command has taken the volume from the client's attachment."""
        self._append_event("fence", client)

    def record_abort(self, client: str) -> None:
        """Called before a command that may return the volume to a fenced client's attachment."""
        self._append_event("abort", client)

    def _append_event(self, kind: str, client: str, **fields: Any) -> None:
        event = {"event": kind, "client": client, "time_ns": time.time_ns(), **fields}
        with self._path.open("a") as file:
            file.write(json.dumps(event, separators=(",", ":")) + "\n")


def load_history(paths: Iterable[Path]) -> History:
    history = History()
    for path in paths:
        pending_operations: dict[int, Operation] = {}
        # The text after the last newline is empty, or an event that was cut off by a kill.
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            client, time_ns = event["client"], event["time_ns"]
            if event["event"] == "request":
                operation = Operation(client, event["connection"], event["sector"],
                                      event["count"], event["value"], time_ns)
                pending_operations[event["id"]] = operation
                history.operations.append(operation)
            elif event["event"] == "completion":
                operation = pending_operations.pop(event["id"])
                operation.end_ns = time_ns
                operation.outcome = event["outcome"]
                operation.read_values = event["values"]
            elif event["event"] == "uri":
                history.uris[client] = event["uri"]
            elif event["event"] == "ownership_change":
                history.owned_until_ns.setdefault(client, time_ns)
            elif event["event"] == "abort":
                history.restored_from_ns.setdefault(client, time_ns)
            else:
                history.fenced_from_ns.setdefault(client, time_ns)
    return history
