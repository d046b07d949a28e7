import itertools
import math
import random

import pytest

from tests.faults.checker import check_history
from tests.faults.client import decode_sector, encode_sector
from tests.faults.history import CORRUPT_VALUE, History, HistoryWriter, Operation, load_history
from tests.faults.linearizability import Access, find_violation


def make_write(value, start_ns, end_ns, outcome="ok", client="a", connection_index=0):
    return Operation(client, connection_index, 0, 1, value, start_ns, end_ns, outcome)


def make_read(value, start_ns, end_ns, client="a", connection_index=0):
    return Operation(client, connection_index, 0, 1, None, start_ns, end_ns, "ok", [value])


def make_history(operations, **fields):
    return History(operations, {"a": "uri of a", "b": "uri of b"}, **fields)


def make_fenced_history(*operations):
    return make_history(list(operations), owned_until_ns={"a": 10}, fenced_from_ns={"a": 20},
                        restored_from_ns={"a": 40})


VALID_HISTORIES = {
    "concurrent writes in either order": make_history(
        [make_write(1, 0, 5), make_write(2, 1, 6), make_read(1, 7, 8)]),
    "unanswered write applied late": make_history(
        [make_write(1, 0, 1, "disconnected"), make_read(0, 2, 3, "b"), make_read(1, 4, 5, "b")]),
    "zeroes over data": make_history(
        [make_write(1, 0, 1), make_write(0, 2, 3), make_read(0, 4, 5)]),
    "switchover by the first write": make_history(
        [make_write(1, 0, 1), make_read(1, 2, 3, "b"), make_write(2, 4, 5),
         make_write(3, 6, 7, client="b")]),
    "failed write applied by the takeover": make_fenced_history(
        make_write(1, 11, 12, "error"), make_read(1, 21, 22, "b")),
    "reply delayed past the fence": make_fenced_history(
        make_write(1, 5, 30), make_read(1, 21, 22, "b")),
    "unanswered write applied after an abort": make_fenced_history(
        make_write(1, 21, math.inf, None), make_read(1, 41, 42, "b")),
}

INVALID_HISTORIES = {
    "lost write": make_history([make_write(1, 0, 1), make_read(0, 2, 3)]),
    "stale read": make_history([make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)]),
    "read from the future": make_history([make_read(1, 0, 1), make_write(1, 2, 3)]),
    "corrupt sector": make_history([make_read(CORRUPT_VALUE, 0, 1)]),
    "value reverts during a write": make_history(
        [make_write(1, 0, 9), make_read(1, 1, 2), make_read(0, 3, 4)]),
    "write applied after the reconnection": make_history(
        [make_write(1, 0, 1, "disconnected"), make_read(0, 2, 3, connection_index=1),
         make_read(0, 4, 5, connection_index=1), make_read(1, 6, 7, connection_index=1)]),
    "two owners": make_history(
        [make_write(1, 0, 1), make_write(2, 2, 3, client="b"), make_write(3, 4, 5)]),
    "error from the owner": make_fenced_history(make_write(1, 0, 1, "error")),
    "write accepted after the fence": make_fenced_history(make_write(1, 21, 22)),
    "read served after the fence": make_fenced_history(make_read(0, 21, 22)),
    "rejected write applied": make_fenced_history(
        make_write(1, 21, 22, "error"), make_read(1, 23, 24, "b")),
    "unanswered write applied before an abort": make_fenced_history(
        make_write(1, 21, math.inf, None), make_read(1, 23, 24, "b")),
    "rejected write applied after an abort": make_fenced_history(
        make_write(1, 21, 22, "error"), make_read(1, 41, 42, "b")),
    "pending write applied after the fence": make_fenced_history(
        make_write(1, 5, 30), make_read(0, 21, 22, "b"), make_read(1, 31, 32, "b")),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_accepts_valid_history(name):
    assert check_history(VALID_HISTORIES[name]) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_rejects_invalid_history(name):
    assert len(check_history(INVALID_HISTORIES[name])) == 1


def test_tolerates_only_the_given_clock_skew():
    history = make_history([make_write(1, 0, 10), make_read(0, 15, 16, "b")])
    assert check_history(history, clock_skew_ns=5) == []
    assert check_history(history, clock_skew_ns=4) != []


def is_legal_order(accesses):
    value = 0
    for index, access in enumerate(accesses):
        if any(later.end_ns < access.start_ns for later in accesses[index + 1:]):
            return False
        if not access.is_write and access.value != value:
            return False
        value = access.value
    return True


def test_agrees_with_exhaustive_search():
    generator = random.Random(1)
    results = []
    for _ in range(1500):
        accesses = []
        for _ in range(5):
            start_ns, is_write = generator.randrange(10), generator.random() < 0.6
            accesses.append(Access(start_ns, start_ns + generator.randrange(6), is_write,
                                   generator.randrange(3), is_write and generator.random() < 0.3))
        choices = [[[access], []] if access.is_optional else [[access]] for access in accesses]
        expected = any(is_legal_order(order) for subset in itertools.product(*choices)
                       for order in itertools.permutations(sum(subset, [])))
        assert (find_violation(accesses, 0) is None) == expected, accesses
        results.append(expected)
    assert 0.2 < sum(results) / len(results) < 0.8


def test_detects_misplaced_foreign_and_damaged_sectors():
    data = encode_sector("a", 7, 42)
    assert decode_sector("a", 7, data) == 42
    assert decode_sector("a", 8, data) == CORRUPT_VALUE
    assert decode_sector("b", 7, data) == CORRUPT_VALUE
    assert decode_sector("a", 7, data[:-1] + bytes([data[-1] ^ 1])) == CORRUPT_VALUE


def test_loads_history_with_truncated_last_event(tmp_path):
    path = tmp_path / "a.jsonl"
    writer = HistoryWriter(path)
    writer.record_request("a", 1, 0, range(8, 10), None)
    writer.record_request("a", 2, 0, range(0, 1), 5)
    writer.record_completion("a", 1, "ok", [0, 5])
    writer.record_completion("a", 2, "ok", [])
    path.write_text(path.read_text()[:-5])
    read, write = load_history([path]).operations
    assert (read.first_sector, read.outcome, read.read_values) == (8, "ok", [0, 5])
    assert (write.written_value, write.outcome) == (5, None)
