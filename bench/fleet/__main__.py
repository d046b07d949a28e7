"""Runs one step of a test of many real daemons on this machine. See docs/scale.md.

Each step prints its samples as JSON. bench.fleet.summary combines those of all machines.
"""

import argparse
import json
import sys
import time
from collections.abc import Callable
from pathlib import Path

import nbd

from bench.commands import BenchmarkError
from bench.fleet import daemons, hypervisor, observation, trace, volumes
from bench.fleet.machine import Machine, sleep_until


def add_guest_options(step: argparse.ArgumentParser) -> None:
    for name, description in [("--databases", "each also runs a database"),
                              ("--drain", "drained during the load"),
                              ("--destinations", "each migration goes to one of them, at random"),
                              ("--lost", "will be destroyed, so their VMs start anew")]:
        step.add_argument(name, nargs="*", default=[], metavar="HOST", help=description)
    step.add_argument("--guests-per-host", type=int, default=2)
    step.add_argument("--workload", default="--write-rate 50 --read-rate 50",
                      help="options of `remora-bench load`")
    step.add_argument("--database-workload", default="--write-rate 2000 --read-rate 100")
    step.add_argument("--preparation-time", type=float, default=5, metavar="SECONDS",
                      help="from --start-time to the load")
    step.add_argument("--drain-delay", type=float, default=0, metavar="SECONDS",
                      help="from the load's start to the drains")
    step.add_argument("--poll-interval", type=float, default=2, metavar="SECONDS",
                      help="at which a destination looks for arriving VMs")
    step.add_argument("--memory-copy-time", type=float, default=0.5, metavar="SECONDS")
    step.add_argument("--concurrent-migrations", type=int, default=1, help="from each host")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench.fleet", description=__doc__)
    parser.add_argument("directory", type=Path, help="for configurations, sockets and logs")
    parser.add_argument("--build", type=Path, default=Path("build/release"), metavar="DIR")
    parser.add_argument("--data-kib", type=int, default=3072, help="written range of each volume")
    steps = parser.add_subparsers(required=True, metavar="STEP")

    def add_step(name: str, run_step: Callable[[Machine, argparse.Namespace], None],
                 duration_s: float | None = None) -> argparse.ArgumentParser:
        step = steps.add_parser(name, help=run_step.__doc__, description=run_step.__doc__)
        step.set_defaults(run_step=run_step)
        step.add_argument("--start-time", type=float, default=time.time(), metavar="UNIX_TIME")
        if duration_s is not None:
            step.add_argument("--duration", type=float, default=duration_s, metavar="SECONDS")
        return step

    add_step("issue", daemons.issue_credentials).add_argument("hosts", nargs="+", metavar="HOST")
    join_hosts = add_step("join-hosts", daemons.join_hosts)
    join_hosts.add_argument("hosts", nargs="+", metavar="HOST")
    join_hosts.add_argument("--domain", required=True)
    join_hosts.add_argument("--zone")
    join_hosts.add_argument("--credentials", type=Path, required=True, metavar="DIR",
                            help="a copy of the directory `credentials` that `issue` wrote")
    join_hosts.add_argument("--capacity", required=True, metavar="SIZE")
    for step in [join_hosts, add_step("join-control", daemons.join_control)]:
        step.add_argument("--authority", type=Path, required=True, metavar="DIR",
                          help="a copy of the directory of `remora cluster init`")
        step.add_argument("--ip", required=True)
        step.add_argument("--data-directory", type=Path, required=True, metavar="DIR")
    add_step("start", volumes.start_machine)
    add_step("kill", daemons.kill_daemons).add_argument(
        "--leaders", action="store_true", help="only a leader of etcd or of placement")
    create = add_step("create", volumes.create_volumes)
    create.add_argument("--volumes-per-host", type=int, default=48)
    create.add_argument("--concurrency", type=int, default=8, help="commands on this machine")
    create.add_argument("--size", help="of each volume (default: 50 to 500 GiB)")
    add_step("fill", volumes.fill_volumes).add_argument(
        "--age", action="store_true", help="then write as much again, at random offsets")
    add_guest_options(add_step("guests", hypervisor.run_guests, duration_s=30))
    add_step("return", volumes.return_volumes).add_argument(
        "--lost", nargs="*", default=[], metavar="HOST", help="their volumes stay")
    add_step("replace", volumes.replace_lost_hosts)
    add_step("verify", volumes.verify_volumes).add_argument(
        "--compared-volumes-per-host", type=int, default=3, help="these get `volume verify`")
    for step in [add_step("record-histories", volumes.record_histories, duration_s=600),
                 add_step("check-histories", volumes.check_histories)]:
        step.add_argument("--volume-index", type=int, default=1000, help="new for each recording")
    add_step("measure", observation.measure_daemons, duration_s=10)
    add_step("trace", trace.record_trace, duration_s=30)
    add_step("commands", observation.time_commands).add_argument(
        "--host", required=True, help="for the filters of `volume list`")
    add_step("health", observation.watch_health, duration_s=0).add_argument(
        "--host-count", type=int, default=0, help="also wait for this many hosts")
    options = parser.parse_args()
    if getattr(options, "drain", None) and not options.destinations:
        parser.error("--drain requires --destinations")
    return options


def main() -> int:
    options = parse_options()
    machine = Machine(options.directory, options.build)
    sleep_until(options.start_time)
    machine.record_sample("start_delay_s", time.time() - options.start_time)
    try:
        options.run_step(machine, options)
    except (BenchmarkError, nbd.Error, TimeoutError) as error:
        print(f"bench.fleet: {error}", file=sys.stderr)
        machine.record_sample("failed_machine_count")
    machine.record_sample("step_s", time.time() - options.start_time)
    print(json.dumps(machine.samples))
    return int("failed_machine_count" in machine.samples)


if __name__ == "__main__":
    sys.exit(main())
