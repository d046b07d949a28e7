"""Measures a real placement service and etcd with simulated hosts. See docs/scale.md.

Runs the given steps in order, and prints a line of JSON for each.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.commands import BenchmarkError, make_command, run_command, run_remora
from bench.fleet.observation import COMMAND_REPETITIONS, SORTED_VOLUMES_QUERY, read_cpu_time_s
from tests.support.monitoring import fetch_text
from tests.support.waiting import wait_until

Report = dict[str, Any]
MEMORY_COPY_TIME_S = 0.5
DRAINED_HOST_SHARE = 0.06
ABSENT_HOST_SHARE = 0.01
ETCD_PORT = 17398


def time_call_ms(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return round(1000 * (time.monotonic() - start_time), 1)


def summarize_samples(samples: list[float]) -> Report:
    ordered = sorted(samples)
    return {"count": len(ordered), "p50": ordered[len(ordered) // 2],
            "p99": ordered[len(ordered) * 99 // 100], "max": ordered[-1]}


class ControlPlane:
    """A dev cluster whose own hosts never run."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory
        self.hosts = [f"host{index}" for index in range(options.hosts)]
        self.backup_path = self.directory / "metadata.backup"
        self._fleet_pid_path = self.directory / "fleet.pid"

    def run(self, arguments: str) -> Any:
        return run_remora(self.options.build / "remora", arguments, "--cluster", self.directory)

    def find_process(self, name: str) -> Any:
        return next(entry for entry in self.run("dev status")["processes"] if entry["name"] == name)

    @contextlib.contextmanager
    def measure_resources(self, report: Report) -> Iterator[None]:
        """The leader's main thread is its busiest. A saturated fleet thread adds to latencies."""
        leader_pid, etcd_pid = (self.find_process(name)["pid"] for name in ("placement", "etcd"))
        fleet_pid = self._fleet_pid_path.read_text()
        paths = {"leader_thread": f"{leader_pid}/task/{leader_pid}", "leader": leader_pid,
                 "etcd": etcd_pid, "fleet_thread": f"{fleet_pid}/task/{fleet_pid}"}
        start_time = time.monotonic()
        initial = {name: read_cpu_time_s(Path(f"/proc/{paths[name]}/stat")) for name in paths}
        yield
        report["duration_s"] = duration_s = round(time.monotonic() - start_time, 2)
        for name, path in paths.items():
            cpu_time_s = read_cpu_time_s(Path(f"/proc/{path}/stat")) - initial[name]
            report[f"{name}_cores"] = round(cpu_time_s / duration_s, 3)
        for name in ("leader", "etcd"):
            status = Path(f"/proc/{paths[name]}/status").read_text()
            report[f"{name}_rss_mib"] = int(status.split("VmRSS:")[1].split()[0]) // 1024

    def start_fleet(self, report: Report) -> None:
        options = self.options
        self.run("dev init --nodes 3 --replacement-delay 600")
        self.run("dev restart etcd placement")
        with (self.directory / "logs/fleet.log").open("w") as log:
            fleet = subprocess.Popen(make_command(
                options.build / "remora-live-fleet",
                f"--hosts {options.hosts} --domains {options.domains} "
                f"--volumes-per-host {options.volumes_per_host}", "--cluster", self.directory),
                stdout=subprocess.PIPE, stderr=log)
        self._fleet_pid_path.write_text(str(fleet.pid))
        with self.measure_resources(report):
            if fleet.stdout is None or fleet.stdout.readline() != b"ready\n":
                raise BenchmarkError(f"remora-live-fleet exited with status {fleet.wait()}: "
                                     f"see {log.name}")

    def stop_fleet(self, _report: Report) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(int(self._fleet_pid_path.read_text()), signal.SIGKILL)
        self.run("dev down")
        shutil.rmtree(self.directory)

    def measure_registrations(self, report: Report) -> None:
        """Needs no `up`. The first run creates the records, and the others are restarts."""
        self.run("dev init --nodes 3")
        self.run("dev restart etcd")
        stat_path = Path(f"/proc/{self.find_process('etcd')['pid']}/stat")
        for name, mode in [("first", "on"), ("coalesced", "on"), ("immediate", "off")]:
            initial_cpu_time_s = read_cpu_time_s(stat_path)
            report[f"{name}_ms"] = time_call_ms(run_command, make_command(
                self.options.build / "remora-live-fleet", f"--hosts {len(self.hosts)} "
                f"--registration-storm {mode}", "--cluster", self.directory))
            report[f"{name}_etcd_cpu_s"] = round(read_cpu_time_s(stat_path) - initial_cpu_time_s, 1)

    def measure_idle_load(self, report: Report) -> None:
        with self.measure_resources(report):
            time.sleep(self.options.duration)

    def time_commands(self, report: Report) -> None:
        url = "http://" + self.find_process("placement")["http_address"]
        for name in ["status", "host list", "volume list --owner host7",
                     "volume list --member host7", "volume list --degraded",
                     "volume list --state migrating", "volume list --prefix volume1234",
                     "/api/status", "/api/volumes?" + SORTED_VOLUMES_QUERY, "/metrics"]:
            function, argument = (fetch_text, url + name) if name[0] == "/" else (self.run, name)
            report[f"{name}, ms"] = summarize_samples(
                [time_call_ms(function, argument) for _ in range(COMMAND_REPETITIONS)])
        report["host plan, ms"] = time_call_ms(self.run, "host plan")

    def drain_hosts(self, report: Report) -> None:
        """Each host migrates one volume at a time, until it is empty or --duration has passed."""
        generator = random.Random(self.options.seed)
        sources = generator.sample(self.hosts, max(1, int(len(self.hosts) * DRAINED_HOST_SHARE)))
        destinations = sorted(set(self.hosts) - set(sources))
        moves = {source: [f"{volume['name']} --to {generator.choice(destinations)}" for volume
                          in self.run(f"volume list --owner {source}")["volumes"]]
                 for source in sources}
        samples: dict[str, list[float]] = {"prepare_ms": [], "migrate_ms": [], "status_ms": []}
        end_time = time.monotonic() + self.options.duration

        def evacuate_host(source: str) -> None:
            self.run(f"host drain {source}")
            for move in moves[source]:
                preparation = f"volume prepare-migration {move}"
                samples["prepare_ms"] += [time_call_ms(self.run, preparation)]
                time.sleep(MEMORY_COPY_TIME_S)
                samples["migrate_ms"] += [time_call_ms(self.run, "volume migrate " + move)]
                if time.monotonic() > end_time:
                    return

        with self.measure_resources(report), ThreadPoolExecutor(len(sources)) as executor:
            evacuations = [executor.submit(evacuate_host, source) for source in sources]
            while not all(evacuation.done() for evacuation in evacuations):
                samples["status_ms"].append(time_call_ms(self.run, "status"))
                time.sleep(1)
            for evacuation in evacuations:
                evacuation.result()
        report["drained_host_count"] = len(sources)
        report.update({name: summarize_samples(values) for name, values in samples.items()})

    def restart_leader(self, report: Report) -> None:
        """Without a standby, the new process loads every record."""
        def has_status() -> bool:
            with contextlib.suppress(BenchmarkError):
                return bool(self.run("status")["attached_volume_count"] != 0)
            return False

        self.run("dev kill placement")
        report["ready_ms"] = time_call_ms(self.run, "dev restart placement")
        report["status_ms"] = time_call_ms(wait_until, has_status)

    def back_up_metadata(self, report: Report) -> None:
        self.backup_path.unlink(missing_ok=True)
        report["backup_ms"] = time_call_ms(self.run, f"metadata backup {self.backup_path}")
        report["backup_mib"] = self.backup_path.stat().st_size >> 20

    def recover_metadata(self, report: Report) -> None:
        """Recovers into an empty etcd. The simulated hosts do not follow, so only `down` may."""
        self.run("dev kill placement etcd")
        shutil.rmtree(self.directory / "data/etcd")
        # On another port, because the simulated hosts keep their replicas' records only in etcd's
        # watched state.
        for path in (self.directory / "config").iterdir():
            path.write_text(path.read_text().replace(f":{ETCD_PORT}", f":{ETCD_PORT - 1}"))
        self.run("dev restart etcd")
        absent_hosts = self.hosts[::round(1 / ABSENT_HOST_SHARE)]
        start_time = time.monotonic()
        result = self.run(f"metadata recover --backup {self.backup_path} "
                          f"--lost {' '.join(absent_hosts)}")
        report.update(duration_s=round(time.monotonic() - start_time, 1),
                      volume_count=result["volume_count"], absent_host_count=len(absent_hosts),
                      unproven_volume_count=len(result["unproven_volumes"]))


STEPS = {"up": ControlPlane.start_fleet, "idle": ControlPlane.measure_idle_load,
         "commands": ControlPlane.time_commands, "drains": ControlPlane.drain_hosts,
         "restart": ControlPlane.restart_leader, "backup": ControlPlane.back_up_metadata,
         "recover": ControlPlane.recover_metadata, "down": ControlPlane.stop_fleet,
         "registrations": ControlPlane.measure_registrations}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.control_plane", description=__doc__)
    parser.add_argument("directory", type=Path, help="`up` creates it, and `down` deletes it")
    parser.add_argument("steps", nargs="+", choices=STEPS)
    parser.add_argument("--build", type=Path, default=Path("build/release"), metavar="DIR")
    parser.add_argument("--hosts", type=int, default=1800)
    parser.add_argument("--domains", type=int, default=45)
    parser.add_argument("--volumes-per-host", type=int, default=139)
    parser.add_argument("--duration", type=float, default=20, help="seconds of `idle` and `drains`")
    parser.add_argument("--seed", type=int, default=1)
    control_plane = ControlPlane(parser.parse_args())
    for name in control_plane.options.steps:
        report: Report = {"step": name}
        STEPS[name](control_plane, report)
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
