"""Private namespaces for this thread and its future threads and children. They need root."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def enter_mount_namespace() -> None:
    _call_libc("unshare", CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextmanager
def use_network_namespace() -> Iterator[None]:
    """The namespace has only a loopback interface."""
    with open("/proc/thread-self/ns/net", "rb") as original_namespace:
        _call_libc("unshare", CLONE_NEWNET)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            _call_libc("setns", original_namespace.fileno(), CLONE_NEWNET)


def _call_libc(function_name: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[function_name](*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")
