"""Checks snapshots and rollbacks against the histories of their volumes.

A snapshot is a read of every sector during its command, and a rollback is a write of every sector.
tests.faults.checker checks both. In addition, the snapshots of one command are of one instant.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

from tests.faults.history import History, Operation


def add_snapshot(history: History, name: str, start_ns: float, end_ns: float,
                 values: list[int]) -> None:
    history.uris[name] = name
    history.operations.append(
        Operation(name, 0, 0, len(values), None, start_ns, end_ns, "ok", values))


def add_rollback(history: History, start_ns: float, end_ns: float, values: list[int]) -> None:
    client = f"rollback at {start_ns}"
    history.uris[client] = client
    first_sector = 0
    for value, run in itertools.groupby(values):
        sector_count = len(list(run))
        history.operations.append(
            Operation(client, 0, first_sector, sector_count, value, start_ns, end_ns, "ok"))
        first_sector += sector_count


def index_writes(history: History) -> dict[int, list[Operation]]:
    """Returns the writes of each sector that has changed, with one for its initial value."""
    writes_by_sector: dict[int, list[Operation]] = defaultdict(list)
    for operation in history.operations:
        if operation.written_value is not None:
            for sector in range(operation.first_sector,
                                operation.first_sector + operation.sector_count):
                writes_by_sector[sector].append(operation)
    return {sector: [*writes, Operation("initial", 0, sector, 1, history.get_initial_value(sector),
                                        -math.inf, -math.inf, "ok")]
            for sector, writes in writes_by_sector.items()
            if any(write.written_value != history.get_initial_value(sector) for write in writes)}


def find_torn_instant(snapshots: Iterable[tuple[dict[int, list[Operation]], list[int]]]
                      ) -> str | None:
    """Describes an included write that began after an omitted one was acknowledged.

    Each element of `snapshots` has a volume's index_writes() and its snapshot's values.
    """
    last_included: Operation | None = None
    first_omitted: Operation | None = None
    for writes_by_sector, values in snapshots:
        for sector, writes in writes_by_sector.items():
            sources = [write for write in writes
                       if sector < len(values) and write.written_value == values[sector]]
            if not sources:
                continue
            source = min(sources, key=lambda write: write.start_ns)
            if last_included is None or source.start_ns > last_included.start_ns:
                last_included = source
            end_ns = max(write.end_ns if write.outcome == "ok" else math.inf for write in sources)
            for write in writes:
                if (write.outcome == "ok" and write.start_ns > end_ns
                        and (first_omitted is None or write.end_ns < first_omitted.end_ns)):
                    first_omitted = write
    if last_included and first_omitted and last_included.start_ns > first_omitted.end_ns:
        return f"the snapshots include {last_included}, but omit the earlier {first_omitted}"
    return None
