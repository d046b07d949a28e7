import pytest

from tests.faults.checker import check_history
from tests.faults.history import History, Operation
from tests.faults.snapshot_checker import (add_rollback, add_snapshot, find_torn_instant,
                                           index_writes)


def make_history(*writes):
    """Each write is (sector, value, start_ns, end_ns). Both sectors begin with the value 9."""
    return History([Operation("a", 0, sector, 1, value, start_ns, end_ns, "ok")
                    for sector, value, start_ns, end_ns in writes], {"a": "uri of a"},
                   initial_values=[9, 9])


@pytest.mark.parametrize("values, is_valid", [
    ([1, 9], True), ([1, 2], True), ([9, 9], False), ([3, 2], False), ([1, 0], False)])
def test_snapshot_has_the_writes_before_its_command_and_none_after_it(values, is_valid):
    history = make_history((0, 1, 0, 1), (1, 2, 3, 4), (0, 3, 6, 7))
    add_snapshot(history, "v@s", 2, 5, values)
    assert (not check_history(history)) == is_valid


@pytest.mark.parametrize("values, is_valid", [([9, 0], True), ([1, 0], False), ([9, 9], False)])
def test_rollback_overwrites_every_sector(values, is_valid):
    history = make_history((0, 1, 0, 1))
    add_rollback(history, 2, 3, [9, 0])
    add_snapshot(history, "v@s", 4, 5, values)
    assert (not check_history(history)) == is_valid


@pytest.mark.parametrize("first_value, second_value, second_start_ns, is_valid", [
    (9, 9, 2, True), (1, 9, 2, True), (1, 2, 2, True), (9, 2, 2, False), (9, 2, 0, True)])
def test_group_includes_no_write_that_follows_an_omitted_one(first_value, second_value,
                                                             second_start_ns, is_valid):
    group = [(index_writes(make_history((0, 1, 0, 1))), [first_value, 9]),
             (index_writes(make_history((0, 2, second_start_ns, 3))), [second_value, 9])]
    assert (find_torn_instant(group) is None) == is_valid
