"""Runs real daemons under load and random faults, and checks the clients' histories.

Each round creates volumes, moves them between hosts while faults are injected, ends the faults,
and then requires three full and equal copies, a valid history, and that deletion leaves nothing.
The seed fixes the random choices, but not the timing.
"""

import argparse
import itertools
import logging
import os
import random
import shutil
import signal
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import ExitStack, nullcontext
from pathlib import Path

from tests.faults.checker import check_history
from tests.faults.history import load_history
from tests.faults.hypervisor import Hypervisor
from tests.faults.injector import Injector
from tests.support.cluster import MIB, Cluster, CommandError, run_cluster
from tests.support.disk_faults import enable_disk_faults
from tests.support.namespaces import use_network_namespace
from tests.support.network import Firewall
from tests.support.volume import Volume
from tests.support.waiting import wait_until

# Small stores keep the cleaner running, and slow copies overlap with faults.
CLUSTER_OPTIONS = "--nodes 6 --devices 2 --capacity 256MiB --copy-rate 8MiB --replacement-delay 3"
# The first volumes never change their owner, so none of their requests may ever fail.
FIXED_VOLUME_VHOST_USER_FRACTIONS = [0.0, 1.0]
MOVING_VOLUME_COUNT = 3
VOLUME_BYTES = 24 * MIB
CONCURRENT_FAULT_COUNT = 2
ROUND_DURATION_S = 20
REPORTED_VIOLATION_COUNT = 5


def inject_faults(cluster: Cluster, firewall: Firewall | None, protected_host: str | None,
                  hypervisors: list[Hypervisor], generator: random.Random) -> Counter[str]:
    is_finished = threading.Event()
    injector = Injector(cluster, firewall, protected_host, is_finished)
    with ThreadPoolExecutor(len(hypervisors) + CONCURRENT_FAULT_COUNT) as executor:
        futures = [executor.submit(hypervisor.run, is_finished) for hypervisor in hypervisors]
        futures += [executor.submit(injector.run, generator.getrandbits(32))
                    for _ in range(CONCURRENT_FAULT_COUNT)]
        try:
            wait(futures, ROUND_DURATION_S, FIRST_EXCEPTION)
        finally:
            is_finished.set()
    for future in futures:
        future.result()
    return injector.fault_counts


def check_volume(hypervisor: Hypervisor, may_reconnect: bool) -> Counter[str]:
    """Returns the number of requests by outcome."""
    hypervisor.scan_volume()
    hypervisor.volume.wait_until_converged()
    hypervisor.scan_volume()  # Now from the local copy.
    hypervisor.stop_clients()
    history = load_history(hypervisor.history_directory.iterdir())
    violations = check_history(history)
    assert not violations, "\n".join([f"{len(violations)} violations in {hypervisor.volume.name}",
                                      *violations[:REPORTED_VIOLATION_COUNT]])
    assert may_reconnect or not any(
        operation.connection_index for operation in history.operations), (
        f"a connection to {hypervisor.volume.name} was closed, but its host was not killed")
    assert any(operation.written_value and operation.outcome == "ok"
               for operation in history.operations), "no write succeeded"
    return Counter(f"{operation.outcome or 'unanswered'} requests"
                   for operation in history.operations)


def run_round(cluster: Cluster, firewall: Firewall | None, seed: int,
              history_directory: Path) -> Counter[str]:
    generator = random.Random(seed)
    hosts = cluster.get_host_names()
    fixed_host, fixed_count = generator.choice(hosts), len(FIXED_VOLUME_VHOST_USER_FRACTIONS)
    protected_host = generator.choice([fixed_host, None])
    with ExitStack() as stack:
        hypervisors = []
        for index, fraction in enumerate(FIXED_VOLUME_VHOST_USER_FRACTIONS
                                         + [0.5] * MOVING_VOLUME_COUNT):
            volume = Volume(cluster, f"s{seed}-v{index}", VOLUME_BYTES, generator.choice(hosts))
            hypervisors.append(Hypervisor(volume, history_directory / volume.name,
                                          generator.getrandbits(32), fraction))
            stack.callback(hypervisors[-1].stop_clients)
            hypervisors[-1].wait_for_attachment(fixed_host if index < fixed_count else None)
        counts = inject_faults(cluster, firewall, protected_host, hypervisors[fixed_count:],
                               generator)
        logging.info("all faults have ended")
        wait_until(lambda: return_hosts_to_service(cluster), lambda cause: not cause,
                   "all hosts to be up")
        for index, hypervisor in enumerate(hypervisors):
            counts += check_volume(hypervisor, protected_host is None or index >= fixed_count)
            hypervisor.volume.run("detach")
            hypervisor.volume.run("delete")
    for host in hosts:
        cluster.wait_until_empty(host)
    shutil.rmtree(history_directory)
    return counts


def return_hosts_to_service(cluster: Cluster) -> str:
    """Returns why not every host is up and in service yet, or an empty string."""
    try:
        for host in cluster.get_host_names():
            cluster.run(f"host undrain {host}")
            cluster.run(f"host maintenance {host} --end")
        return ", ".join(f"{host['name']} is down" for host in cluster.run("host list")["hosts"]
                         if not host["is_up"])
    except CommandError as error:
        return str(error)


def run_rounds(cluster: Cluster, has_partitions: bool, first_seed: int, duration_s: float,
               output_directory: Path) -> None:
    enable_disk_faults(cluster)
    firewall = None
    if has_partitions:
        names = list(cluster.get_processes())
        firewall = Firewall(names)
        cluster.group_ids = firewall.group_ids
        cluster.kill(*names)
        cluster.restart(*names)
    counts: Counter[str] = Counter()
    deadline = time.monotonic() + duration_s
    for seed in itertools.count(first_seed):
        logging.info("round with seed %d", seed)
        counts += run_round(cluster, firewall, seed, output_directory / "histories")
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
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    has_partitions = os.geteuid() == 0
    if not has_partitions:
        print("injecting no partitions, because they need root")
    output_directory = Path(tempfile.mkdtemp(prefix="remora-faults-"))
    print(f"a failure leaves the schedule, histories and logs in {output_directory}", flush=True)
    logging.basicConfig(filename=output_directory / "schedule.log", level=logging.INFO,
                        format="%(asctime)s %(message)s")
    namespace = use_network_namespace() if has_partitions else nullcontext()
    with namespace, run_cluster(CLUSTER_OPTIONS) as cluster:
        try:
            run_rounds(cluster, has_partitions, arguments.seed, arguments.duration,
                       output_directory)
        finally:
            shutil.copytree(cluster.directory / "logs", output_directory / "logs")
    shutil.rmtree(output_directory)


if __name__ == "__main__":
    main()
