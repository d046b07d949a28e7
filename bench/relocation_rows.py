"""The rows that move a VM or a replica, and so apply only to remora."""

import dataclasses
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench.commands import DATA_TIMEOUT_S, GIB, MIB, get_statistics
from bench.floors import Floors
from bench.load_rows import HEADLINE_WRITE_RATE, make_latency_figures
from bench.report import Figure
from bench.systems import HOST_COUNT, NEIGHBOUR_BYTES, Remora, get_cpu_time_s
from tests.support.waiting import wait_until

THIN_VOLUME_BYTES = 500 * GIB


@dataclasses.dataclass(frozen=True)
class RelocationRun:
    remora: Remora
    floors: Floors
    duration_s: int
    seed: int
    migration_count: int
    report_prefix: Path

    def run_scenario(self, name: str, arguments: str, size_bytes: int | None = None) -> Any:
        """Returns the report and saves it under `name`. A larger `size_bytes` remains thin."""
        volume_bytes = self.remora.volume_bytes
        report = self.remora.run_scenario(
            f"{arguments} --size {size_bytes or volume_bytes} --length {volume_bytes} "
            f"--warm-up 1 --seed {self.seed}")
        Path(f"{self.report_prefix}-{name}.json").write_text(json.dumps(report))
        return report


def measure_drain(run: RelocationRun) -> Iterator[Figure]:
    floor = run.floors.run_probe(f"rate={HEADLINE_WRITE_RATE}")
    report = run.run_scenario(
        "drain", f"drain --mode first-write --write-rate {HEADLINE_WRITE_RATE} --neighbours 1 "
                 f"--neighbour-size {NEIGHBOUR_BYTES} --duration {run.duration_s}")
    yield from make_latency_figures("Writes during a drain",
                                    get_statistics(report, "during")["write"], floor)
    for guest in report["phases"]["during"]["guests"]:
        during, before = (get_statistics(report, phase, guest)["write"]["p99_us"]
                          for phase in ("during", "before"))
        yield Figure(f"Write p99 during a drain, {guest.replace('_', ' ')} (µs)", during, before,
                     "before")
    yield Figure("Relocation under load (MiB/s)", report["result"]["relocation_mib_per_s"])
    yield Figure("Time to locality under load (s)", report["result"]["time_to_locality_s"])


def measure_idle_relocation(run: RelocationRun) -> Iterator[Figure]:
    remora = run.remora
    remora.wait_for_deletions()
    floor = run.floors.measure_copy_mib_per_s()
    with remora.create_guest("idle", remora.volume_bytes) as guest:
        hosts = {f"host{index}" for index in range(HOST_COUNT)}
        destination = min(hosts - set(remora.run_cli("volume show idle")["replica_hosts"]))
        pids = remora.list_server_pids()
        start_cpu_s, start_time = sum(map(get_cpu_time_s, pids)), time.monotonic()
        guest.uri = remora.run_cli(f"volume migrate idle --to {destination}")["nbd_uri"]
        wait_until(lambda: float(remora.run_cli("volume show idle")["locality"]) >= 1,
                   description="a locality of 1", timeout_s=DATA_TIMEOUT_S)
        copy_time_s = time.monotonic() - start_time
        cpu_time_s = sum(map(get_cpu_time_s, pids)) - start_cpu_s
        members = remora.run_cli("volume show idle")["members"]
    filled_bytes = sum(
        member["filled_bytes"] for member in members if member["host"] == destination)
    yield Figure("Relocation when idle (MiB/s)", filled_bytes / MIB / copy_time_s, floor,
                 "device copy")
    yield Figure("CPU per relocated GiB, all hosts (s)", cpu_time_s / (filled_bytes / GIB))


def measure_pause(run: RelocationRun) -> Iterator[Figure]:
    for mode, statistic in (("first-write", "p99"), ("unprepared", "max")):
        for label, size_bytes in (("full", run.remora.volume_bytes), ("thin", THIN_VOLUME_BYTES)):
            result = run.run_scenario(
                f"pause-{mode}-{label}",
                f"migrate --mode {mode} --count {run.migration_count} --interval 0.02 "
                f"--memory-copy-time 0.05 --write-rate {HEADLINE_WRITE_RATE}", size_bytes)["result"]
            for name in ("p50", statistic):
                yield Figure(f"Pause, {mode}, {label} {size_bytes / GIB:g} GiB, {name} (ms)",
                             result[f"pause_{name}_ms"])


def measure_read_locality(run: RelocationRun) -> Iterator[Figure]:
    report = run.run_scenario(
        "locality", "drain --mode first-write --neighbours 0 --write-rate 1000 --read-rate 10000 "
                    f"--zipf-extent 4MiB --memory-copy-time 3 --duration {run.duration_s}")
    result = report["result"]
    read_count = result["resume_local_read_count"] + result["resume_remote_read_count"]
    if read_count > 0:
        yield Figure("Local reads at resume (%)",
                     100 * result["resume_local_read_count"] / read_count,
                     100 * result["resume_locality"], "chunks copied")
    if (fraction := result["first_second_local_read_fraction"]) is not None:
        yield Figure("Local reads in the first second (%)", 100 * fraction)
    after, before = (get_statistics(report, phase)["read"]["p99_us"]
                     for phase in ("after", "before"))
    yield Figure("Read p99 after the copy (µs)", after, before, "before")


def measure_repair(run: RelocationRun) -> Iterator[Figure]:
    report = run.run_scenario(
        "repair", f"fault --faults member-wipe --write-rate {HEADLINE_WRITE_RATE} "
                  f"--duration {run.duration_s}")
    during, before = (get_statistics(report, f"member-wipe/{phase}")["write"]["p99_us"]
                      for phase in ("repair", "baseline"))
    yield Figure("Write p99 during repair (µs)", during, before, "before")
    yield Figure("Repair time (s)", report["result"]["member-wipe"]["repair_time_s"])


# `repair` is last, because it replaces a host's store.
RELOCATION_ROWS: dict[str, Callable[[RelocationRun], Iterator[Figure]]] = {
    "drain": measure_drain,
    "idle-relocation": measure_idle_relocation,
    "locality": measure_read_locality,
    "pause": measure_pause,
    "repair": measure_repair,
}
