import time
from collections.abc import Callable
from typing import TypeVar

# Only detects a hang: it must hold for sanitized daemons on two busy cores.
TIMEOUT_S = 120
POLL_INTERVAL_S = 0.05

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value], predicate: Callable[[Value], object] = bool,
               description: str = "a condition", timeout_s: float = TIMEOUT_S) -> Value:
    """Returns the first result of get_value() that satisfies `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not predicate(value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {description}; last value: {value}")
        time.sleep(POLL_INTERVAL_S)
    return value
