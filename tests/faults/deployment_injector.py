"""The faults of tests.faults.injector, and those that need a DeployedCluster."""

import os
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tests.faults.deployed_cluster import (ETCD_NAMES, HOST_NAMES, PLACEMENT_NAMES,
                                           DeployedCluster)
from tests.faults.injector import FaultChoice, Injector
from tests.support.network import Firewall

MAX_CONGESTION_DURATION_S = 9.5
CORRUPTED_BYTE_COUNT = 100
CONGESTED_BYTES_PER_SECOND = [700_000, 1_500_000, 3_000_000]


class DeploymentInjector(Injector):
    def __init__(self, cluster: DeployedCluster, firewall: Firewall, is_finished: threading.Event,
                 fault_names: Sequence[str]) -> None:
        """A nonempty `fault_names` selects methods of this class, without their underscore."""
        super().__init__(cluster, firewall, None, is_finished)
        self._deployed_cluster = cluster
        self._fault_names = fault_names
        self._congestion_lock = threading.Lock()

    def _list_choices(self) -> list[FaultChoice]:
        choices = [(inject_fault, names) for inject_fault, names in super()._list_choices()
                   if inject_fault not in (self._wipe_device, self._swap_devices, self._erase_etcd)]
        choices += [(self._erase_etcd, ETCD_NAMES[:1]), (self._roll_back_etcd, ETCD_NAMES[:1]),
                    (self._kill_process, ETCD_NAMES + PLACEMENT_NAMES),
                    (self._cut_power, HOST_NAMES), (self._cut_power, HOST_NAMES),
                    (self._congest_links, HOST_NAMES), (self._congest_links, HOST_NAMES),
                    (self._destroy_hosts_during_congestion, HOST_NAMES),
                    (self._corrupt_disk, HOST_NAMES)]
        return [(inject_fault, names) for inject_fault, names in choices
                if not self._fault_names or inject_fault.__name__[1:] in self._fault_names]

    def _kill_many_processes(self, generator: random.Random) -> None:
        names = generator.sample(self._names, generator.randint(3, len(self._names)))
        names.sort(key=self._names.index)
        with self._lock_processes(names):
            self._cluster.kill(*names)
            self._hold_fault("mass kill", ",".join(names), generator)
            self._cluster.restart(*names)

    def _cut_power(self, host: str, generator: random.Random) -> None:
        other_hosts = generator.sample(HOST_NAMES, generator.choice([0, 2, 4, len(HOST_NAMES)]))
        with self._lock_idle_processes(other_hosts) as locked_hosts:
            hosts = [host, *locked_hosts]
            self._deployed_cluster.cut_power(*hosts)
            self._hold_fault("power loss" if len(hosts) < 3 else "mass power loss",
                             ",".join(hosts), generator)
            self._cluster.restart(*hosts)

    def _corrupt_disk(self, host: str, generator: random.Random) -> None:
        """Can truncate the log like a rollback, so it shares that budget."""
        if not (self._rollback_budget.acquire(blocking=False) and self._reserve_disk_loss(host)):
            return
        self._record_fault("bit rot", host)
        self._cluster.pause(host)
        with (self._cluster.get_data_directory(host) / "log").open("r+b", buffering=0) as file:
            for offset_bytes in generator.sample(range(file.seek(0, os.SEEK_END)),
                                                 CORRUPTED_BYTE_COUNT):
                value = os.pread(file.fileno(), 1, offset_bytes)[0]
                os.pwrite(file.fileno(), bytes([value ^ 1]), offset_bytes)
            os.fsync(file.fileno())
        self._cluster.resume(host)

    def _congest_links(self, _: str, generator: random.Random) -> None:
        with self._queue_packets(generator):
            self._hold_fault("congestion", "of all hosts", generator)

    def _destroy_hosts_during_congestion(self, host: str, generator: random.Random) -> None:
        """Wipes as many of two hosts as the round's budget allows, and kills the others."""
        with ExitStack() as stack:
            with self._queue_packets(generator):
                if self._is_finished.wait(generator.uniform(0, MAX_CONGESTION_DURATION_S)):
                    return
                hosts = [host, *stack.enter_context(
                    self._lock_idle_processes([generator.choice(HOST_NAMES)]))]
                self._cluster.kill(*hosts)
            wiped_hosts = [name for name in hosts if self._reserve_disk_loss(name)]
            for name in wiped_hosts:
                self._record_fault("wipe", name)
                self._cluster.wipe(name)
            self._hold_fault("kill in congestion", ",".join(hosts), generator)
            self._cluster.restart(*hosts)

    def _erase_etcd(self, name: str, generator: random.Random) -> None:
        with self._lock_processes(ETCD_NAMES[1:]):
            self._cluster.kill(*ETCD_NAMES)
            for member in ETCD_NAMES:
                shutil.rmtree(self._cluster.get_data_directory(member) / "member")
            self._cluster.restart(*ETCD_NAMES)
            self._deployed_cluster.grant_etcd_access()
            self._hold_fault("etcd loss", "of all members", generator)
            self._recover_metadata()

    def _roll_back_etcd(self, _: str, generator: random.Random) -> None:
        """Restores the members' data directories, which etcd's Raft log does not show."""
        def copy_directory(directory: Path) -> None:
            subprocess.run(["cp", "--archive", "--sparse=always", directory,
                            directory.with_name("copy")], check=True)

        directories = [self._cluster.get_data_directory(member) for member in ETCD_NAMES]
        with self._lock_processes(ETCD_NAMES[1:]), ThreadPoolExecutor() as executor:
            list(executor.map(self._cluster.pause, ETCD_NAMES))
            list(executor.map(copy_directory, directories))
            list(executor.map(self._cluster.resume, ETCD_NAMES))
            self._hold_fault("etcd rollback", "of all members", generator)
            self._cluster.kill(*ETCD_NAMES)
            for directory in directories:
                shutil.rmtree(directory)
                directory.with_name("copy").rename(directory)
            self._cluster.restart(*ETCD_NAMES)
            self._is_finished.wait(generator.uniform(0, 5))
            self._recover_metadata()

    @contextmanager
    def _queue_packets(self, generator: random.Random) -> Iterator[None]:
        assert self._firewall is not None
        with self._congestion_lock, self._firewall.queue_packets(
                HOST_NAMES, generator.choice(CONGESTED_BYTES_PER_SECOND)):
            yield

    @contextmanager
    def _lock_processes(self, names: Sequence[str]) -> Iterator[None]:
        with ExitStack() as stack:
            for name in names:
                stack.enter_context(self._process_locks[name])
            yield

    @contextmanager
    def _lock_idle_processes(self, names: Sequence[str]) -> Iterator[list[str]]:
        """Yields those of `names` that had no fault. It never blocks, so any order is safe."""
        locked_names = [name for name in names if self._process_locks[name].acquire(blocking=False)]
        try:
            yield locked_names
        finally:
            for name in locked_names:
                self._process_locks[name].release()
