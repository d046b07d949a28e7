"""Random faults of one round, within the assumptions of the promises."""

import logging
import random
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from tests.faults.maintenance import find_unsafe_grants
from tests.support.cluster import Cluster, CommandError
from tests.support.disk_faults import fail_disk_writes, inject_disk_fault
from tests.support.network import Firewall
from tests.support.waiting import wait_until

# A round ends with three full copies, so each may destroy two disks and roll back one of them.
MAX_LOST_DISK_COUNT = 2
# Some faults outlast the lease, the RPC keepalive and the cluster's replacement delay.
FAULT_DURATIONS_S = [0.05, 0.3, 1, 2, 4, 7]
MASS_KILL_PROBABILITY = 0.05
GRANT_TIMEOUT_S = 4

# A fault, and the processes into which it may be injected.
FaultChoice = tuple[Callable[[str, random.Random], None], list[str]]


class Injector:
    """Several threads may call run(). Each fault is undone before its thread starts the next."""

    def __init__(self, cluster: Cluster, firewall: Firewall | None, protected_host: str | None,
                 is_finished: threading.Event) -> None:
        """`protected_host` is never killed, so its guests must keep their connections."""
        self.fault_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._firewall = firewall
        self._is_finished = is_finished
        self._names = list(cluster.get_processes())
        self._hosts = cluster.get_host_names()
        self._killable_names = [name for name in self._names if name != protected_host]
        self._killable_hosts = [host for host in self._hosts if host != protected_host]
        self._restarted_hosts = self._hosts + [protected_host or self._hosts[0]] * len(self._hosts)
        self._backup_path = cluster.directory / "metadata-backup"
        cluster.run(f"metadata backup {self._backup_path} --overwrite")
        self._process_locks = {name: threading.Lock() for name in self._names}
        self._disk_loss_budget = threading.Semaphore(MAX_LOST_DISK_COUNT)
        self._rollback_budget = threading.Semaphore(1)
        self._damaged_hosts: set[str] = set()

    def run(self, seed: int) -> None:
        generator = random.Random(seed)
        choices = self._list_choices()
        while not self._is_finished.wait(generator.uniform(0, 2)):
            if generator.random() < MASS_KILL_PROBABILITY:
                self._kill_many_processes(generator)
                continue
            inject_fault, names = generator.choice(choices)
            name = generator.choice(names)
            with self._process_locks[name]:
                inject_fault(name, generator)

    def _list_choices(self) -> list[FaultChoice]:
        choices: list[FaultChoice] = [
            (self._kill_process, self._killable_names), (self._pause_process, self._names),
            (self._kill_process, self._killable_hosts), (self._wipe_disk, self._killable_hosts),
            (self._roll_back_disk, self._killable_hosts), (self._fail_disk, self._hosts),
            (self._wipe_device, self._killable_hosts), (self._swap_devices, self._killable_hosts),
            (self._restart_host, self._restarted_hosts), (self._reload_host, self._restarted_hosts),
            (self._drain_host, self._hosts), (self._reboot_in_maintenance, self._killable_hosts),
            (self._degrade_disk, self._hosts), (self._erase_etcd, ["etcd"])]
        if self._firewall is not None:
            choices += [(self._partition_process, self._names)] * 3
        return choices

    def _record_fault(self, kind: str, description: str) -> None:
        self.fault_counts[kind] += 1
        logging.info("%s %s", kind, description)

    def _hold_fault(self, kind: str, description: str, generator: random.Random) -> None:
        self._record_fault(kind, description)
        self._is_finished.wait(generator.choice(FAULT_DURATIONS_S))
        logging.info("end of %s %s", kind, description)

    def _reserve_disk_loss(self, host: str) -> bool:
        is_reserved = self._disk_loss_budget.acquire(blocking=False)
        if is_reserved:
            self._damaged_hosts.add(host)
        return is_reserved

    def _kill_process(self, name: str, generator: random.Random) -> None:
        self._cluster.kill(name)
        self._hold_fault("kill", name, generator)
        self._cluster.restart(name)

    def _kill_many_processes(self, generator: random.Random) -> None:
        names = generator.sample(self._killable_names,
                                 generator.randint(3, len(self._killable_names)))
        names.sort(key=self._names.index)  # One lock order for all threads, and etcd starts first.
        with ExitStack() as stack:
            for name in names:
                stack.enter_context(self._process_locks[name])
            self._cluster.kill(*names)
            self._hold_fault("mass kill", ",".join(names), generator)
            if names[0] == "etcd":
                self._cluster.restart(names.pop(0))
            # After a loss of etcd, no host is ready until all have answered the recovery.
            with ThreadPoolExecutor(len(names)) as executor:
                list(executor.map(self._cluster.restart, names))

    def _restart_host(self, host: str, _: random.Random) -> None:
        self._record_fault("planned restart", host)
        self._cluster.restart(host)

    def _reload_host(self, host: str, _: random.Random) -> None:
        self._record_fault("reload", host)
        self._cluster.reload(host)

    def _pause_process(self, name: str, generator: random.Random) -> None:
        self._cluster.pause(name)
        self._hold_fault("pause", name, generator)
        self._cluster.resume(name)

    def _wipe_disk(self, host: str, generator: random.Random) -> None:
        if self._reserve_disk_loss(host):
            self._cluster.kill(host)
            self._cluster.wipe(host)
            self._hold_fault("wipe", host, generator)
            self._cluster.restart(host)

    def _wipe_device(self, host: str, generator: random.Random) -> None:
        if self._reserve_disk_loss(host):
            self._cluster.kill(host)
            device = generator.choice(sorted(self._cluster.get_data_directory(host).iterdir()))
            shutil.rmtree(device)
            self._hold_fault("device wipe", f"{host} {device.name}", generator)
            self._cluster.restart(host)

    def _swap_devices(self, host: str, generator: random.Random) -> None:
        self._cluster.kill(host)
        first, second = generator.sample(
            sorted(self._cluster.get_data_directory(host).iterdir()), 2)
        moved_directory = first.rename(first.with_name("moved"))
        second.rename(first)
        moved_directory.rename(second)
        self._hold_fault("device swap", host, generator)
        self._cluster.restart(host)

    def _fail_disk(self, host: str, generator: random.Random) -> None:
        if self._reserve_disk_loss(host):
            fail_disk_writes(self._cluster, host)
            self._hold_fault("disk error", host, generator)
            self._cluster.restart(host)

    def _degrade_disk(self, host: str, generator: random.Random) -> None:
        fault = generator.choice(["slow", "throttled", "hung", "full"])
        with inject_disk_fault(self._cluster, host, fault):
            self._hold_fault(f"{fault} disk", host, generator)

    def _roll_back_disk(self, host: str, generator: random.Random) -> None:
        """The snapshot is of the same boot, so a recent one is not behind the watermark."""
        if not (self._rollback_budget.acquire(blocking=False)
                and self._reserve_disk_loss(host)):
            return
        data_directory = self._cluster.get_data_directory(host)
        snapshot_directory = data_directory.with_name("snapshot")
        self._cluster.pause(host)
        subprocess.run(["cp", "--archive", data_directory, snapshot_directory], check=True)
        self._cluster.resume(host)
        self._hold_fault("rollback", host, generator)
        self._cluster.kill(host)
        self._cluster.wipe(host)
        snapshot_directory.rename(data_directory)
        self._cluster.restart(host)

    def _drain_host(self, host: str, generator: random.Random) -> None:
        # Another fault may make either command fail. The round undrains every host at its end.
        with suppress(CommandError):
            self._cluster.run(f"host drain {host}")
            self._hold_fault("drain", host, generator)
            self._cluster.run(f"host undrain {host}")

    def _reboot_in_maintenance(self, host: str, generator: random.Random) -> None:
        # Another fault may delay the grant or the end. The round ends every maintenance.
        try:
            self._cluster.run(
                f"host maintenance {host} --allow-attached --timeout {GRANT_TIMEOUT_S}")
            violations = find_unsafe_grants(self._cluster)
        except CommandError as error:
            logging.info("no maintenance of %s: %s", host, str(error).strip())
        else:
            assert not violations, violations
            self._cluster.kill(host)
            self._hold_fault("maintenance", host, generator)
            self._cluster.restart(host)
        with suppress(CommandError):
            self._cluster.run(f"host maintenance {host} --end")

    def _erase_etcd(self, name: str, generator: random.Random) -> None:
        self._cluster.kill(name)
        shutil.rmtree(self._cluster.get_data_directory(name))
        self._cluster.restart(name)
        self._hold_fault("etcd loss", name, generator)
        self._recover_metadata()

    def _recover_metadata(self) -> None:
        def try_recover() -> str:
            try:
                command = f"metadata recover --backup {self._backup_path}"
                report = self._cluster.run(command)
                logging.info("recovered: %s", report)
                # Two lost disks can leave the attachment unproven, but never the data.
                for volume in report["unproven_volumes"]:
                    assert not volume["may_lack_later_writes"], report
                    assert set() < set(volume["awaited_hosts"]) <= self._damaged_hosts, report
                if names := ",".join(volume["name"] for volume in report["unproven_volumes"]):
                    self._cluster.run(f"{command} --accept-unproven {names}")
            except CommandError as error:
                logging.info("no recovery: %s", str(error).strip())
                return str(error)
            return ""
        wait_until(try_recover, lambda error: not error, "the recovery of the metadata")

    def _partition_process(self, name: str, generator: random.Random) -> None:
        assert self._firewall is not None
        peers = [peer for peer in self._names if peer != name]
        peers = generator.sample(peers, generator.choice([1, 2, 3, len(peers)]))
        outbound, inbound = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
        direction, links = generator.choice(
            [("to", outbound), ("from", inbound), ("with", outbound + inbound)])
        kind, loss_permille, allowed_bytes_per_second = generator.choice(
            [("partition", 1000, 0)] * 4 + [("packet loss", generator.choice([1, 10, 100]), 0),
                                            ("limited link", 1000, 1_000_000)])
        with self._firewall.block_links(links, loss_permille, allowed_bytes_per_second):
            self._hold_fault(kind, f"{name} {direction} {','.join(peers)}", generator)
