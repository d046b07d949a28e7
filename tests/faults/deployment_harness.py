"""Checks recorded histories, snapshots and clones on a deployment under random faults. Needs root.

Unlike tests.faults.harness, it runs three etcd members, two placement instances, two zones and
preallocated stores that are mostly full, and adds power losses, congestion and rollbacks of etcd.
"""

import argparse
import itertools
import logging
import os
import random
import re
import shutil
import signal
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path

from tests.faults.checker import check_history
from tests.faults.client import SECTOR_BYTES, encode_sector
from tests.faults.deployed_cluster import (HOST_NAMES, PLACEMENT_NAMES, PROCESS_NAMES,
                                           DeployedCluster)
from tests.faults.deployment_injector import DeploymentInjector
from tests.faults.harness import (CONCURRENT_FAULT_COUNT, FIXED_VOLUME_VHOST_USER_FRACTIONS,
                                  MOVING_VOLUME_COUNT, REPORTED_VIOLATION_COUNT, VOLUME_BYTES,
                                  return_hosts_to_service)
from tests.faults.history import load_history
from tests.faults.snapshot_checker import find_torn_instant, index_writes
from tests.faults.snapshot_user import MAX_CLONE_COUNT, SnapshotHypervisor, SnapshotUser
from tests.support.cluster import (BUILD_DIRECTORY, MIB, READY_MESSAGE, CommandError,
                                   install_program)
from tests.support.disk_faults import enable_disk_faults
from tests.support.guest import connect_nbd, run_load
from tests.support.namespaces import enter_mount_namespace, use_network_namespace
from tests.support.network import Firewall
from tests.support.volume import Volume, is_converged
from tests.support.waiting import wait_until

ROUND_DURATION_S = 45
SNAPSHOT_THREAD_COUNT = 2
FIXED_VOLUME_COUNT = len(FIXED_VOLUME_VHOST_USER_FRACTIONS)
PREFILL_VALUE = 1
BUSY_VOLUME_NAME = "busy"
# Activation reaches each machine within this time.
ACTIVATION_SPREAD_S = 2
STORE_COUNTERS = ["recycled_bytes", "cleaned_bytes", "throttled_writes"]


class Round:
    def __init__(self, cluster: DeployedCluster, firewall: Firewall, seed: int,
                 history_directory: Path, cleanup: ExitStack) -> None:
        self._cluster = cluster
        self._firewall = firewall
        self._random = random.Random(seed)
        self._user = SnapshotUser(cluster, history_directory)
        self.counts = self._user.counts
        cleanup.callback(self._stop_clients)
        for index, fraction in enumerate(FIXED_VOLUME_VHOST_USER_FRACTIONS
                                         + [0.5] * MOVING_VOLUME_COUNT):
            host = self._random.choice(HOST_NAMES)
            volume = Volume(cluster, f"s{seed}-v{index}", VOLUME_BYTES, host)
            hypervisor = SnapshotHypervisor(volume, self._user, self._random.getrandbits(32),
                                            fraction)
            self._user.hypervisors.append(hypervisor)
            hypervisor.initial_values = prefill_volume(volume, host)
        for hypervisor in self._user.hypervisors:
            hypervisor.wait_for_attachment()

    def spread_volumes(self) -> None:
        for hypervisor in self._user.hypervisors[::2]:
            hypervisor.volume.run("place", "--zones spread")

    def inject_faults(self, fault_names: list[str], has_snapshots: bool) -> None:
        is_finished = threading.Event()
        injector = DeploymentInjector(self._cluster, self._firewall, is_finished, fault_names)
        hypervisors = self._user.hypervisors[FIXED_VOLUME_COUNT:]
        seeded_functions = [injector.run] * CONCURRENT_FAULT_COUNT
        if has_snapshots:
            seeded_functions += (
                [lambda seed: self._user.run(is_finished, seed)] * SNAPSHOT_THREAD_COUNT
                + [lambda seed: self._user.run_clone(is_finished, seed)] * MAX_CLONE_COUNT)
        with ThreadPoolExecutor(len(hypervisors) + len(seeded_functions) + 1) as executor:
            futures = [executor.submit(hypervisor.run, is_finished) for hypervisor in hypervisors]
            futures += [executor.submit(function, self._random.getrandbits(32))
                        for function in seeded_functions]
            futures.append(executor.submit(self._sample_stores, is_finished))
            try:
                wait(futures, ROUND_DURATION_S, FIRST_EXCEPTION)
            finally:
                is_finished.set()
        for future in futures:
            future.result()
        self.counts += injector.fault_counts
        logging.info("all faults have ended")
        wait_until(lambda: return_hosts_to_service(self._cluster), lambda cause: not cause,
                   "all hosts to be up")

    def upgrade_cluster(self) -> None:
        """Follows docs/upgrade.md without the package. No connection may close."""
        def get_connection_indexes() -> list[int]:
            return [max(operation.connection_index for operation in load_history(
                hypervisor.history_directory.iterdir()).operations)
                for hypervisor in self._user.hypervisors[:FIXED_VOLUME_COUNT]]

        for hypervisor in self._user.hypervisors:
            hypervisor.scan_volume()
        connection_indexes = get_connection_indexes()
        logging.info("upgrade")
        install_program(BUILD_DIRECTORY / "remora", self._cluster.deployment.directory)
        ready_counts = {host: self._cluster.read_log(host).count(READY_MESSAGE)
                        for host in HOST_NAMES}
        names = HOST_NAMES + PLACEMENT_NAMES
        for name in self._random.sample(names, len(names)):
            time.sleep(self._random.uniform(0, 2 * ACTIVATION_SPREAD_S / len(names)))
            if name in HOST_NAMES:
                os.kill(self._cluster.get_processes()[name]["pid"], signal.SIGHUP)
            else:
                self._cluster.restart(name)
        wait_until(lambda: all(self._cluster.read_log(host).count(READY_MESSAGE) > count
                               for host, count in ready_counts.items()), description="the reloads")
        self._cluster.wait_for_leader()
        for hypervisor in self._user.hypervisors:
            hypervisor.scan_volume()
        assert get_connection_indexes() == connection_indexes, "the upgrade closed a connection"
        self.counts["upgrades"] += 1

    def check_volumes(self) -> None:
        def check_copies(hypervisor: SnapshotHypervisor) -> None:
            hypervisor.scan_volume()
            wait_for_equal_copies(hypervisor.volume, self.counts["bit rot"] > 0)
            hypervisor.scan_volume()
            hypervisor.stop_clients()

        with ThreadPoolExecutor(len(self._user.hypervisors) + 1) as executor:
            future = executor.submit(self._user.check_snapshots, self._random)
            list(executor.map(check_copies, self._user.hypervisors))
            future.result()
        logging.info("all volumes have converged")
        self._check_histories()
        logging.info("all histories are valid")

    def delete_volumes(self, kept_names: list[str]) -> None:
        """Deletes clones, which have higher numbers than their parents' volumes, first."""
        for entry in self._cluster.run("snapshot list")["snapshots"]:
            for host in entry["attached_hosts"]:
                self._cluster.run(f"snapshot detach {entry['volume']}@{entry['name']} "
                                  f"--host {host}")
        names = [volume["name"] for volume in self._cluster.run("volume list")["volumes"]]
        for name in sorted(set(names) - set(kept_names),
                           key=lambda name: -int(name.partition(".c")[2] or 0)):
            self._cluster.run(f"volume detach {name}")
            self._cluster.run(f"volume delete {name}")

    def _check_histories(self) -> None:
        violations, writes_by_volume = [], {}
        for hypervisor in self._user.hypervisors:
            history = hypervisor.load_history()
            violations += [f"{hypervisor.volume.name}: {violation}"
                           for violation in check_history(history)]
            writes_by_volume[hypervisor.volume.name] = index_writes(history)
            self.counts.update(f"{operation.outcome or 'unanswered'} requests"
                               for operation in history.operations
                               if operation.client.startswith("client"))
        groups = defaultdict(list)
        for snapshot in self._user.snapshots:
            if snapshot.values is not None:
                groups[snapshot.name.split("@")[1]].append(
                    (writes_by_volume[snapshot.volume], snapshot.values))
        violations += [f"@{name}: {violation}" for name, group in groups.items()
                       if (violation := find_torn_instant(group))]
        self.counts["checked groups of several volumes"] += sum(
            len(group) > 1 for group in groups.values())
        assert not violations, "\n".join([f"{len(violations)} violations",
                                          *violations[:REPORTED_VIOLATION_COUNT]])

    def _sample_stores(self, is_finished: threading.Event) -> None:
        """Counts what the stores did, to show which code the round has reached."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        previous_values: dict[tuple[str, str], float] = {}
        while not is_finished.wait(1):
            for host in HOST_NAMES:
                with suppress(OSError):
                    text = opener.open(self._cluster.get_metrics_url(host), timeout=0.3).read()
                    for name, value in re.findall(
                            rf"^remora_store_({'|'.join(STORE_COUNTERS)})_total\S* (\S+)",
                            text.decode(), re.MULTILINE):
                        previous_value = previous_values.get((host, name), float(value))
                        self.counts[name] += int(max(0, float(value) - previous_value))
                        previous_values[host, name] = float(value)

    def _stop_clients(self) -> None:
        for hypervisor in self._user.hypervisors:
            hypervisor.stop_clients()


def wait_for_equal_copies(volume: Volume, may_be_corrupt: bool) -> None:
    def try_verify() -> str:
        # Stores above 80% admit no local copy, so locality is not required.
        volume.wait_for_status(lambda status: is_converged(status | {"owner": None}),
                               "three full copies")
        try:
            volume.run("verify")
        except CommandError as error:
            assert may_be_corrupt, error
            logging.info("%s is not repaired yet: %s", volume.name, str(error).strip())
            return str(error)
        return ""
    wait_until(try_verify, lambda error: not error, f"the repair of {volume.name}")


def encode_prefill(name: str, offset_bytes: int) -> bytes:
    return b"".join(encode_sector(name, sector, PREFILL_VALUE) for sector in range(
        offset_bytes // SECTOR_BYTES, (offset_bytes + MIB) // SECTOR_BYTES))


def prefill_volume(volume: Volume, host: str) -> list[int]:
    """Returns each sector's value. The last MiB stays unwritten."""
    handle = connect_nbd(volume.attach(host))
    for offset_bytes in range(0, volume.size_bytes - MIB, MIB):
        handle.pwrite(encode_prefill(volume.name, offset_bytes), offset_bytes)
    handle.shutdown()
    volume.run("detach")
    return [PREFILL_VALUE] * ((volume.size_bytes - MIB) // SECTOR_BYTES)


def check_idle_volume(volume: Volume, host: str) -> None:
    handle = connect_nbd(volume.attach(host))
    for offset_bytes in range(0, volume.size_bytes - MIB, MIB):
        is_equal = handle.pread(MIB, offset_bytes) == encode_prefill(volume.name, offset_bytes)
        assert is_equal, f"{volume.name} differs in the MiB at offset_bytes={offset_bytes}"
    handle.shutdown()
    volume.run("detach")


def find_misreported_hosts(cluster: DeployedCluster) -> list[str]:
    """Compares the hosts' reports, which arrive as deltas, with the volumes' members and owners."""
    statuses = [cluster.run(f"volume show {volume['name']}")
                for volume in cluster.run("volume list")["volumes"]]
    member_counts = Counter(member["host"] for status in statuses for member in status["members"])
    return [str(host) for host in cluster.run("host list")["hosts"]
            if host["replica_count"] != member_counts[host["name"]]
            or set(host["attached_volumes"]) != {status["name"] for status in statuses
                                                 if status["owner"] == host["name"]}]


@contextmanager
def run_busy_volume(cluster: DeployedCluster, write_rate: int) -> Iterator[None]:
    """Ages the stores with requests of up to 128 KiB. `remora-bench` checks every read."""
    volume = Volume(cluster, BUSY_VOLUME_NAME, VOLUME_BYTES)
    with run_load(volume.attach(HOST_NAMES[0]),
                  f"--write-rate {write_rate} --discard-rate {write_rate // 50} --unaligned 0.1 "
                  "--block-size 4KiB,4KiB,4KiB,4KiB,4KiB,16KiB,16KiB,128KiB", write_rate // 4):
        yield


def run_rounds(cluster: DeployedCluster, firewall: Firewall, arguments: argparse.Namespace,
               history_directory: Path) -> None:
    needs_upgrade = arguments.previous_program is not None
    # They outlast the rounds, so cleaning moves their blocks and recycling writes between them.
    idle_volumes = [Volume(cluster, f"idle{index}", VOLUME_BYTES, HOST_NAMES[index])
                    for index in range(arguments.idle_volumes)]
    for volume, host in zip(idle_volumes, HOST_NAMES):
        prefill_volume(volume, host)
    counts: Counter[str] = Counter()
    deadline = time.monotonic() + arguments.duration
    for seed in itertools.count(arguments.seed):
        logging.info("round with seed %d", seed)
        with ExitStack() as cleanup:
            current_round = Round(cluster, firewall, seed, history_directory, cleanup)
            if needs_upgrade:
                current_round.inject_faults(["kill_process", "pause_process", "partition_process"],
                                            has_snapshots=False)
                current_round.upgrade_cluster()
                needs_upgrade = False
            current_round.spread_volumes()
            current_round.inject_faults(arguments.faults, has_snapshots=True)
            current_round.check_volumes()
            current_round.delete_volumes([BUSY_VOLUME_NAME,
                                          *(volume.name for volume in idle_volumes)])
        for volume in idle_volumes:
            check_idle_volume(volume, HOST_NAMES[seed % len(HOST_NAMES)])
            wait_for_equal_copies(volume, current_round.counts["bit rot"] > 0)
        wait_until(lambda: find_misreported_hosts(cluster), lambda hosts: not hosts,
                   "each host to report exactly its members")
        shutil.rmtree(history_directory)
        assert not cluster.find_crashes(), cluster.find_crashes()
        counts += current_round.counts
        print(f"round with seed {seed} passed; totals:",
              ", ".join(f"{name}: {count}" for name, count in sorted(counts.items())), flush=True)
        if time.monotonic() > deadline:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration", type=float, default=60,
                        help="seconds after which no new round starts")
    parser.add_argument("--seed", type=int, default=1,
                        help="of the first round; each later round adds one")
    parser.add_argument("--capacity-mib", type=int, default=192, help="of each host's store")
    parser.add_argument("--idle-volumes", type=int, default=2, choices=range(len(HOST_NAMES) + 1),
                        help="full, detached volumes that outlast the rounds")
    parser.add_argument("--busy-rate", type=int, default=0,
                        help="writes per second of one more volume, under `remora-bench`")
    parser.add_argument("--volatile-disks", action="store_true",
                        help="put the stores on ext4, on disks that lose unflushed writes")
    parser.add_argument("--faults", nargs="+", default=[], metavar="METHOD",
                        help="only these faults and mass kills, as in: cut_power congest_links")
    parser.add_argument("--previous-program", type=Path,
                        help="start with this `remora`, and upgrade during the first round")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    directory = Path(tempfile.mkdtemp(prefix="remora-faults-"))
    print(f"a failure leaves the schedule, histories, stores and logs in {directory}", flush=True)
    logging.basicConfig(filename=directory / "schedule.log", level=logging.INFO,
                        format="%(asctime)s %(message)s")
    enter_mount_namespace()
    with use_network_namespace(), ExitStack() as cleanup:
        firewall = Firewall(PROCESS_NAMES)
        cluster = DeployedCluster(
            directory, arguments.previous_program or BUILD_DIRECTORY / "remora", firewall)
        cluster.deploy(arguments.capacity_mib * MIB, arguments.volatile_disks, cleanup)
        if arguments.previous_program is None:
            cluster.set_zones()
        enable_disk_faults(cluster)
        wait_until(lambda: return_hosts_to_service(cluster), lambda cause: not cause, "all hosts")
        try:
            with (run_busy_volume(cluster, arguments.busy_rate) if arguments.busy_rate
                  else nullcontext()):
                run_rounds(cluster, firewall, arguments, directory / "histories")
        except Exception:
            save_state(cluster, directory / "state.txt")
            raise
    assert not cluster.find_crashes(), cluster.find_crashes()
    shutil.rmtree(directory)


def save_state(cluster: DeployedCluster, path: Path) -> None:
    with path.open("w") as file, suppress(Exception):
        for command in ["status", "host list", "snapshot list", "events"]:
            print(cluster.run_as_text(command), file=file)
        for volume in cluster.run("volume list")["volumes"]:
            print(cluster.run_as_text(f"volume show {volume['name']}"), file=file)


if __name__ == "__main__":
    main()
