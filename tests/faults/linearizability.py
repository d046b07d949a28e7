"""Decides whether the accesses to one register are linearizable.

This is Lowe's just-in-time linearization ("Testing for linearizability", 2017): it visits starts
and ends in time order and keeps every state that the register can be in. The cost is linear in the
number of accesses and exponential in the number of concurrent writes.
"""

from collections.abc import Sequence
from typing import NamedTuple


class Access(NamedTuple):
    start_ns: float
    end_ns: float
    is_write: bool
    value: int
    is_optional: bool = False  # A write that may never have taken effect.


# The register's value, and the indexes of the running accesses that have taken effect.
State = tuple[int, frozenset[int]]


def find_violation(accesses: Sequence[Access], initial_value: int) -> Access | None:
    """Returns the first read to end that no order of the accesses explains."""
    read_values = {access.value for access in accesses if not access.is_write}
    events = []
    for index, access in enumerate(accesses):
        # An optional write that no read returned can only be assumed not to have happened.
        if not access.is_optional or access.value in read_values:
            events += [(access.start_ns, False, index), (access.end_ns, True, index)]

    states: set[State] = {(initial_value, frozenset())}
    running: dict[int, Access] = {}
    for _, is_end, index in sorted(events):
        if not is_end:
            running[index] = accesses[index]
            continue
        states = {(value, applied - {index})
                  for value, applied in _find_reachable_states(states, running)
                  if index in applied or accesses[index].is_optional}
        if not states:
            return accesses[index]
        del running[index]
    return None


def _find_reachable_states(states: set[State], running: dict[int, Access]) -> set[State]:
    """Applies the running writes in every order, and each read as soon as its value matches."""
    reachable_states: set[State] = set()
    stack = list(states)
    while stack:
        value, applied = stack.pop()
        applied |= {index for index, access in running.items()
                    if not access.is_write and access.value == value}
        if (value, applied) not in reachable_states:
            reachable_states.add((value, applied))
            stack += [(access.value, applied | {index}) for index, access in running.items()
                      if access.is_write and index not in applied]
    return reachable_states
