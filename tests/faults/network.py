"""Partitions between processes that share the loopback interface of a private network namespace.

Each process runs under a group id of its own. nftables marks a packet with its sender and a
connection with both of its ends, so the rules do not depend on port numbers.
"""

import ctypes
import os
import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 61000


def enter_network_namespace() -> None:
    """Moves this thread and its future threads and children to a new namespace. Needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Firewall:
    """Requires enter_network_namespace(). Thread-safe."""

    def __init__(self, process_names: Sequence[str]) -> None:
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(process_names)}
        self._marks = {name: 1 << index for index, name in enumerate(process_names)}
        self._blocked_links: list[tuple[str, str]] = []
        self._lock = threading.Lock()
        _run_nft([
            "add table ip faults",
            "add chain ip faults output { type filter hook output priority 0; }",
            "add chain ip faults input { type filter hook input priority 0; }",
            *(f"add rule ip faults output meta skgid {self.group_ids[name]} "
              f"meta mark set {mark} ct mark set ct mark or {mark}"
              for name, mark in self._marks.items())])

    @contextmanager
    def block_links(self, links: Sequence[tuple[str, str]]) -> Iterator[None]:
        """Drops the packets of each (sender, receiver) pair."""
        with self._lock:
            self._blocked_links += links
            self._apply_rules()
        try:
            yield
        finally:
            with self._lock:
                for link in links:
                    self._blocked_links.remove(link)
                self._apply_rules()

    def _apply_rules(self) -> None:
        _run_nft(["flush chain ip faults input",
                  *(f"add rule ip faults input meta mark {self._marks[sender]} "
                    f"ct mark and {self._marks[receiver]} != 0 drop"
                    for sender, receiver in self._blocked_links)])


def _run_nft(commands: list[str]) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)
