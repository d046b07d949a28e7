"""Expected failures for the open bugs of journal/bugs/README.md."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def expect_bug(bug_id: str, error_type: type[BaseException] = AssertionError,
               is_deterministic: bool = True) -> Iterator[None]:
    """Ends the test as an expected failure if the block raises `error_type`."""
    try:
        yield
    except error_type:
        pytest.xfail(f"known issue {bug_id}")
    if is_deterministic:
        pytest.fail(f"known issue {bug_id} did not show; remove it here and from the docs")
