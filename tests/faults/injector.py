"""Random faults of one round, within the assumptions of the promises."""

import logging
import random
import subprocess
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress

from tests.faults.network import Firewall
from tests.support.cluster import Cluster, CommandError
from tests.support.disk_faults import fail_disk_writes

# A round ends with three full copies, so each may destroy two disks and roll back one of them.
MAX_LOST_DISK_COUNT = 2
# Some faults outlast the lease, the RPC keepalive and the cluster's replacement delay.
FAULT_DURATIONS_S = [0.05, 0.3, 1, 2, 4, 7]
MASS_KILL_PROBABILITY = 0.05


class Injector:
    """Several threads may call run(). Each fault is undone before its thread starts the next."""

    def __init__(self, cluster: Cluster, firewall: Firewall | None,
                 is_finished: threading.Event) -> None:
        self.fault_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._firewall = firewall
        self._is_finished = is_finished
        self._names = list(cluster.get_processes())
        self._hosts = cluster.get_host_names()
        self._process_locks = {name: threading.Lock() for name in self._names}
        self._disk_loss_budget = threading.Semaphore(MAX_LOST_DISK_COUNT)
        self._rollback_budget = threading.Semaphore(1)

    def run(self, seed: int) -> None:
        generator = random.Random(seed)
        choices: list[tuple[Callable[[str, random.Random], None], list[str]]] = [
            (self._kill_process, self._names), (self._pause_process, self._names),
            (self._kill_process, self._hosts), (self._wipe_disk, self._hosts),
            (self._roll_back_disk, self._hosts), (self._fail_disk, self._hosts),
            (self._drain_host, self._hosts)]
        if self._firewall is not None:
            choices += [(self._partition_process, self._names)] * 2
        while not self._is_finished.wait(generator.uniform(0, 2)):
            if generator.random() < MASS_KILL_PROBABILITY:
                self._kill_many_processes(generator)
                continue
            inject_fault, names = generator.choice(choices)
            name = generator.choice(names)
            with self._process_locks[name]:
                inject_fault(name, generator)

    def _hold_fault(self, kind: str, description: str, generator: random.Random) -> None:
        self.fault_counts[kind] += 1
        logging.info("%s %s", kind, description)
        self._is_finished.wait(generator.choice(FAULT_DURATIONS_S))
        logging.info("end of %s %s", kind, description)

    def _kill_process(self, name: str, generator: random.Random) -> None:
        self._cluster.kill(name)
        self._hold_fault("kill", name, generator)
        self._cluster.restart(name)

    def _kill_many_processes(self, generator: random.Random) -> None:
        names = generator.sample(self._names, generator.randint(3, len(self._names)))
        names.sort(key=self._names.index)  # One lock order for all threads, and etcd starts first.
        with ExitStack() as stack:
            for name in names:
                stack.enter_context(self._process_locks[name])
            self._cluster.kill(*names)
            self._hold_fault("mass kill", ",".join(names), generator)
            self._cluster.restart(*names)

    def _pause_process(self, name: str, generator: random.Random) -> None:
        self._cluster.run(f"dev pause {name}")
        self._hold_fault("pause", name, generator)
        self._cluster.run(f"dev resume {name}")

    def _wipe_disk(self, host: str, generator: random.Random) -> None:
        if self._disk_loss_budget.acquire(blocking=False):
            self._cluster.kill(host)
            self._cluster.run(f"dev wipe {host}")
            self._hold_fault("wipe", host, generator)
            self._cluster.restart(host)

    def _fail_disk(self, host: str, generator: random.Random) -> None:
        if self._disk_loss_budget.acquire(blocking=False):
            fail_disk_writes(self._cluster, host)
            self._hold_fault("disk error", host, generator)
            self._cluster.restart(host)

    def _roll_back_disk(self, host: str, generator: random.Random) -> None:
        """The snapshot is of the same boot, so a recent one is not behind the watermark."""
        if not (self._rollback_budget.acquire(blocking=False)
                and self._disk_loss_budget.acquire(blocking=False)):
            return
        data_directory = self._cluster.get_data_directory(host)
        snapshot_directory = data_directory.with_name("snapshot")
        self._cluster.run(f"dev pause {host}")
        subprocess.run(["cp", "--archive", data_directory, snapshot_directory], check=True)
        self._cluster.run(f"dev resume {host}")
        self._hold_fault("rollback", host, generator)
        self._cluster.kill(host)
        self._cluster.run(f"dev wipe {host}")
        snapshot_directory.rename(data_directory)
        self._cluster.restart(host)

    def _drain_host(self, host: str, generator: random.Random) -> None:
        # Another fault may make either command fail. The round undrains every host at its end.
        with suppress(CommandError):
            self._cluster.run(f"host drain {host}")
            self._hold_fault("drain", host, generator)
            self._cluster.run(f"host undrain {host}")

    def _partition_process(self, name: str, generator: random.Random) -> None:
        assert self._firewall is not None
        peers = [peer for peer in self._names if peer != name]
        peers = generator.sample(peers, generator.choice([1, 2, 3, len(peers)]))
        outbound, inbound = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
        direction, links = generator.choice(
            [("to", outbound), ("from", inbound), ("with", outbound + inbound)])
        with self._firewall.block_links(links):
            self._hold_fault("partition", f"{name} {direction} {','.join(peers)}", generator)
