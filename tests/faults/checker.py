"""Checks the history of a volume.

1. Each sector is linearizable. A write without a successful reply may have taken effect or not.
2. Nothing that a client sent takes effect, and none of its reads is served, after its fence. Only a
   write that has no reply may take effect once an abort has returned the volume to its attachment.
3. A write that was cut off by a disconnection does not take effect after a request on a later
   connection of that client has succeeded.
4. A request gets an error reply only once a change of ownership has begun.
5. Once an attachment has written, no new request succeeds on one that wrote before it.
"""

import argparse
import itertools
import math
import sys
from collections import defaultdict
from pathlib import Path

from tests.faults.history import History, Operation, load_history
from tests.faults.linearizability import Access, find_violation

REPORTED_ACCESS_COUNT = 12


def check_history(history: History, clock_skew_ns: int = 0) -> list[str]:
    """Returns a description of each violation. Recorded clocks differ by up to `clock_skew_ns`."""
    violations = _find_second_owners(history, clock_skew_ns)
    reconnection_times = _find_reconnection_times(history.operations)
    accesses_by_sector: dict[int, list[Access]] = defaultdict(list)
    # A sector whose every access has its initial value is linearizable.
    changed_sectors = {
        sector for operation in history.operations
        for sector, value in enumerate(_get_values(operation), operation.first_sector)
        if value != history.get_initial_value(sector)}
    for operation in history.operations:
        owned_until_ns = history.owned_until_ns.get(operation.client, math.inf)
        if operation.outcome == "error" and operation.end_ns + clock_skew_ns < owned_until_ns:
            violations.append(f"the owner failed a request: {operation}")

        is_successful = operation.outcome == "ok"
        intervals = _find_effect_intervals(history, operation, reconnection_times, clock_skew_ns)
        if is_successful and not intervals:
            violations.append(f"a request succeeded after the fence: {operation}")

        is_write = operation.written_value is not None
        for sector, value in enumerate(_get_values(operation), operation.first_sector):
            if sector in changed_sectors:
                accesses_by_sector[sector] += [
                    Access(start_ns, end_ns, is_write, value, not is_successful)
                    for start_ns, end_ns in intervals]

    for sector, accesses in sorted(accesses_by_sector.items()):
        if read := find_violation(accesses, history.get_initial_value(sector)):
            violations.append(_describe_violation(sector, read, accesses))
    return violations


def _get_values(operation: Operation) -> list[int]:
    return (operation.read_values if operation.written_value is None
            else [operation.written_value] * operation.sector_count)


def _find_effect_intervals(history: History, operation: Operation,
                           reconnection_times: dict[tuple[str, int], float],
                           clock_skew_ns: int) -> list[tuple[float, float]]:
    """Returns the start and end of each interval in which `operation` may have taken effect."""
    end_ns = min(operation.end_ns if operation.outcome == "ok" else math.inf,
                 reconnection_times.get((operation.client, operation.connection_index), math.inf))
    fenced_from_ns = history.fenced_from_ns.get(operation.client, math.inf)
    intervals = [(operation.start_ns, min(end_ns, fenced_from_ns) + clock_skew_ns)]
    if operation.outcome is None and operation.client in history.restored_from_ns:
        intervals.append((history.restored_from_ns[operation.client] - clock_skew_ns,
                          end_ns + clock_skew_ns))
    return [(start_ns, end_ns) for start_ns, end_ns in intervals if start_ns <= end_ns]


def _find_second_owners(history: History, clock_skew_ns: int) -> list[str]:
    first_write_end_ns: dict[str, float] = defaultdict(lambda: math.inf)
    last_success_start_ns: dict[str, float] = defaultdict(lambda: -math.inf)
    for operation in history.operations:
        if operation.outcome == "ok":
            uri = history.uris[operation.client]
            last_success_start_ns[uri] = max(last_success_start_ns[uri], operation.start_ns)
            if operation.written_value is not None:
                first_write_end_ns[uri] = min(first_write_end_ns[uri], operation.end_ns)
    return [f"two owners: each served a request after the other's first write: {pair}"
            for pair in itertools.combinations(sorted(first_write_end_ns), 2)
            if all(last_success_start_ns[uri] > first_write_end_ns[other_uri] + clock_skew_ns
                   for uri, other_uri in itertools.permutations(pair))]


def _find_reconnection_times(operations: list[Operation]) -> dict[tuple[str, int], float]:
    """Maps (client, connection_index) to the first success on a later connection."""
    times: dict[tuple[str, int], float] = {}
    for operation in operations:
        if operation.outcome == "ok":
            for connection_index in range(operation.connection_index):
                key = (operation.client, connection_index)
                times[key] = min(times.get(key, math.inf), operation.end_ns)
    return times


def _describe_violation(sector: int, read: Access, accesses: list[Access]) -> str:
    earlier_accesses = sorted(access for access in accesses if access.start_ns <= read.end_ns)
    related_accesses = {*earlier_accesses[-REPORTED_ACCESS_COUNT:],
                        *[access for access in earlier_accesses
                          if access.is_write and access.value == read.value][-1:]}
    return "\n  ".join([f"sector={sector} is not linearizable at {read}",
                        *map(str, sorted(related_accesses))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path, help="all history files of one volume")
    parser.add_argument("--clock-skew-ms", type=float, default=0,
                        help="bound on the difference between the recording machines' clocks")
    arguments = parser.parse_args()
    history = load_history(arguments.files)
    violations = check_history(history, int(arguments.clock_skew_ms * 1e6))
    success_count = sum(operation.outcome == "ok" for operation in history.operations)
    print(*violations, f"{len(history.operations)} requests, {success_count} successful, "
          f"{len(violations)} violations", sep="\n")
    sys.exit(1 if violations or success_count == 0 else 0)


if __name__ == "__main__":
    main()
