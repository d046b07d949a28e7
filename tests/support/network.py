"""Partitions between processes that share the loopback interface of a private network namespace.

Each process runs under a group id of its own. nftables marks a packet with its sender and a
connection with both of its ends, so the rules do not depend on port numbers.
"""

import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from itertools import product

FIRST_GROUP_ID = 61000


class Firewall:
    """Requires use_network_namespace(). Thread-safe."""

    def __init__(self, process_names: Sequence[str]) -> None:
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(process_names)}
        self._marks = {name: 1 << index for index, name in enumerate(process_names)}
        self._blocked_links: list[tuple[str, str, str]] = []
        self._lock = threading.Lock()
        self._has_queues = False
        _run_nft([
            "add table ip faults",
            "add chain ip faults output { type filter hook output priority 0; }",
            "add chain ip faults input { type filter hook input priority 0; }",
            "add chain ip faults queues { type filter hook output priority 0; }",
            *(f"add rule ip faults output meta skgid {self.group_ids[name]} "
              f"meta mark set {mark} ct mark set ct mark or {mark}"
              for name, mark in self._marks.items())])

    @contextmanager
    def block_links(self, links: Sequence[tuple[str, str]], loss_permille: int = 1000,
                    allowed_bytes_per_second: int = 0) -> Iterator[None]:
        """Drops `loss_permille` of the packets that each (sender, receiver) pair sends above
        `allowed_bytes_per_second`."""
        selector = ""
        if allowed_bytes_per_second:
            selector += f" limit rate over {allowed_bytes_per_second} bytes/second"
        if loss_permille < 1000:
            selector += f" numgen random mod 1000 < {loss_permille}"
        entries = [(sender, receiver, selector) for sender, receiver in links]
        with self._lock:
            self._blocked_links += entries
            self._apply_rules()
        try:
            yield
        finally:
            with self._lock:
                for entry in entries:
                    self._blocked_links.remove(entry)
                self._apply_rules()

    @contextmanager
    def queue_packets(self, names: Sequence[str], bytes_per_second: int) -> Iterator[None]:
        """Limits what each of `names` sends by delaying its packets. Blocks must not overlap."""
        if not self._has_queues:
            _run_tc("qdisc add dev lo root handle 1: htb")
            self._has_queues = True
        rules = []
        for index, name in enumerate(names, 1):
            _run_tc(f"class replace dev lo parent 1: classid 1:{index:x} "
                    f"htb rate {bytes_per_second}bps quantum 65536")
            rules.append(f"add rule ip faults queues meta skgid {self.group_ids[name]} "
                         f"meta priority set 1:{index:x}")
        _run_nft(rules)
        try:
            yield
        finally:
            _run_nft(["flush chain ip faults queues"])

    def separate_processes(self, names: Sequence[str], other_names: Sequence[str] | None = None
                           ) -> AbstractContextManager[None]:
        """Drops all packets between `names` and `other_names`, by default all other processes."""
        if other_names is None:
            other_names = [name for name in self._marks if name not in names]
        return self.block_links([*product(names, other_names), *product(other_names, names)])

    def _apply_rules(self) -> None:
        conditions = []
        for sender, receiver, selector in self._blocked_links:
            sender_mark, receiver_mark = self._marks[sender], self._marks[receiver]
            conditions += [f"meta mark {sender_mark} ct mark and {receiver_mark} != 0{selector}",
                           # A closed socket's retransmissions have no group id, and so no mark.
                           f"meta mark 0 ct mark {sender_mark | receiver_mark}{selector}"]
        _run_nft(["flush chain ip faults input",
                  *(f"add rule ip faults input {condition} drop" for condition in conditions)])


def _run_tc(command: str) -> None:
    subprocess.run(["tc", *command.split()], check=True)


def _run_nft(commands: list[str]) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)
