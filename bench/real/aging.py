"""Overwrites the stores at random until their cleaning is in a steady state."""

import math
import time
from collections.abc import Sequence

from bench.commands import DATA_TIMEOUT_S, BenchmarkError
from bench.real.cluster import RigCluster, get_metrics
from bench.real.generator import Generator
from bench.real.shape import DATABASE_HOSTS, OTHER_HOSTS, Shape
from tests.support.waiting import wait_until

RESIDENT_VOLUME = "resident"
ROUNDS_PER_VOLUME = 4
MIN_ROUND_DURATION_S = 1
MAX_ROUND_COUNT = 40
AMPLIFICATION_TOLERANCE = 0.1
GUEST_BYTES = "volume_bytes_total:write"


def attach_volume(cluster: RigCluster, name: str, size_bytes: int, owner: str,
                  excluded_hosts: Sequence[str]) -> str:
    """Creates it without a full copy on `excluded_hosts`, and returns its URI."""
    for host in excluded_hosts:
        cluster.run_cli(f"host drain {host}")
    cluster.run_cli(f"volume create {name} --size {size_bytes}")
    for host in excluded_hosts:
        cluster.run_cli(f"host undrain {host}")
    return str(cluster.run_cli(f"volume attach {name} --host {owner}")["nbd_uri"])


def attach_resident_volume(cluster: RigCluster, shape: Shape) -> str:
    return attach_volume(cluster, RESIDENT_VOLUME, shape.get_resident_bytes(), OTHER_HOSTS[0],
                         excluded_hosts=DATABASE_HOSTS)


def wait_until_other_hosts_clean() -> None:
    def has_wrapped_log(metrics: dict[str, float]) -> bool:
        return metrics["store_written_bytes_total"] >= metrics["store_capacity_bytes"]

    wait_until(lambda: all(has_wrapped_log(get_metrics(host)) for host in OTHER_HOSTS),
               description=f"{OTHER_HOSTS} to write their capacity", timeout_s=DATA_TIMEOUT_S)


def measure_round_amplification(volume_bytes: int) -> float:
    """Returns the owner's device bytes per guest byte."""
    start = get_metrics(DATABASE_HOSTS[0])
    end_bytes = start[GUEST_BYTES] + volume_bytes / ROUNDS_PER_VOLUME
    time.sleep(MIN_ROUND_DURATION_S)
    wait_until(lambda: get_metrics(DATABASE_HOSTS[0])[GUEST_BYTES] >= end_bytes,
               description=f"{GUEST_BYTES} to reach {end_bytes}", timeout_s=DATA_TIMEOUT_S)
    end = get_metrics(DATABASE_HOSTS[0])
    return ((end["store_written_bytes_total"] - start["store_written_bytes_total"])
            / (end[GUEST_BYTES] - start[GUEST_BYTES]))


def wait_for_steady_amplification(volume_bytes: int) -> list[float]:
    """Waits for writes of `volume_bytes`, and then until two rounds agree. Returns each round's."""
    amplifications = [measure_round_amplification(volume_bytes) for _ in range(ROUNDS_PER_VOLUME)]
    while not math.isclose(*amplifications[-2:], rel_tol=AMPLIFICATION_TOLERANCE):
        if len(amplifications) == MAX_ROUND_COUNT:
            raise BenchmarkError(f"the write amplification did not converge: {amplifications}")
        amplifications.append(measure_round_amplification(volume_bytes))
    return amplifications


def age_database(generator: Generator, shape: Shape) -> list[float]:
    generator.run_preparation_command("write")
    amplifications = wait_for_steady_amplification(shape.get_database_bytes())
    generator.run_preparation_command("stop")
    return amplifications
