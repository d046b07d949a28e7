#!/usr/bin/python3
"""Patches the hosts of a remora cluster in batches, using only the `remora` CLI.

Moving VMs and rebooting hosts is left to a hook, which is run as

    HOOK migrate HOST VOLUME=DESTINATION...   live-migrates the VMs of these volumes
    HOOK patch HOST                           returns when the host has been patched and rebooted

and must exit with 0 on success. After a failure, the rest of the batch finishes and no other batch
starts. The failed host keeps its drain or maintenance, which may make others of the batch wait
until it is ended. The command can be repeated with the hosts that remain: a state file holds the
drains to end and the VMs to move back. See docs/maintenance.md.
"""

import argparse
import dataclasses
import hashlib
import json
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

# A command that fails during an election of the placement leader succeeds when it is repeated.
ATTEMPT_COUNT = 3
MAX_CONCURRENT_HOSTS = 128

Moves = dict[str, dict[str, str]]  # By source host, the destination of each volume.


@dataclasses.dataclass
class Batch:
    hosts: list[str]
    moves: Moves
    return_moves: Moves  # Follow the maintenance.


@dataclasses.dataclass
class PendingWork:
    """What follows the maintenance of the hosts whose batch has started and not finished."""
    drained_hosts: list[str] = dataclasses.field(default_factory=list)
    return_hosts: dict[str, str] = dataclasses.field(default_factory=dict)  # By volume.


class PatchError(Exception):
    """A command failed, or a VM has no destination."""


def get_default_state_path(cluster: str | None) -> Path:
    cluster_path = Path(cluster or os.environ.get("REMORA_CLUSTER") or "/etc/remora").resolve()
    directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    return directory / f"remora/patch-{hashlib.sha256(bytes(cluster_path)).hexdigest()[:16]}.json"


def load_pending_work(path: Path) -> PendingWork:
    try:
        return PendingWork(**json.loads(path.read_text())) if path.exists() else PendingWork()
    except (TypeError, ValueError) as error:
        raise PatchError(f"state file {path} is malformed: {error}") from error


def save_pending_work(path: Path, work: PendingWork) -> None:
    if work == PendingWork():
        path.unlink(missing_ok=True)
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{path}.new", "w") as file:
        print(json.dumps(dataclasses.asdict(work)), file=file, flush=True)
        os.fsync(file)
    os.replace(file.name, path)


def run_program(command: Sequence[str]) -> str:
    """Returns stdout. The program's progress and errors go to this process's stderr."""
    result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise PatchError(f"`{shlex.join(command)}` exited with status {result.returncode}")
    return result.stdout


def run_concurrently(function: Callable[[str], object], hosts: Iterable[str]) -> None:
    """Prints each failure at once, and raises the first after all calls have returned."""
    with ThreadPoolExecutor(MAX_CONCURRENT_HOSTS) as executor:
        futures = {executor.submit(function, host): host for host in hosts}
        for future in as_completed(futures):
            if error := future.exception():
                print(f"{futures[future]} failed: {error}", file=sys.stderr)
    for future in futures:
        future.result()


def group_moves(planned_moves: list[Any]) -> Moves:
    moves: Moves = {}
    for move in planned_moves:
        if move["destination"] is None:
            raise PatchError(f"no host can take volume {move['volume']}")
        moves.setdefault(move["source"], {})[move["volume"]] = move["destination"]
    return moves


@dataclasses.dataclass
class Orchestrator:
    remora: str
    cluster: str | None
    hook: list[str]
    method: str
    batch_size: int
    timeout_s: int
    state_path: Path

    def patch_hosts(self, hosts: list[str] | None) -> dict[str, int]:
        """Patches `hosts`, or all hosts if it is None. Returns the counts of what was done."""
        known_hosts = [host["name"] for host in self._list_hosts()]
        remaining_hosts = set(known_hosts if hosts is None else hosts)
        if unknown_hosts := sorted(remaining_hosts - set(known_hosts)):
            raise PatchError(f"unknown hosts: {' '.join(unknown_hosts)}")
        counts = {"host_count": len(remaining_hosts), "batch_count": 0, "move_count": 0}
        while remaining_hosts:
            try:
                batch = (self._plan_batch(remaining_hosts) if self.method == "plan"
                         else self._choose_batch(remaining_hosts))
                print(f"patching {' '.join(batch.hosts)}", file=sys.stderr)
                self._patch_batch(batch)
            except PatchError as error:
                raise PatchError(f"{error}\nhosts of this and later batches: "
                                 + " ".join(sorted(remaining_hosts))) from error
            remaining_hosts -= set(batch.hosts)
            counts["batch_count"] += 1
            counts["move_count"] += sum(map(len, [*batch.moves.values(),
                                                  *batch.return_moves.values()]))
        return counts

    def _plan_batch(self, hosts: set[str]) -> Batch:
        """Plans anew for each batch, because VMs are created and deleted during a cycle."""
        plan = self._query("host", "plan", *sorted(hosts), "--batch-size", str(self.batch_size))
        batch = plan["batches"][0]
        return Batch(batch["hosts"], group_moves(batch["moves"]),
                     group_moves(batch["return_moves"]))

    def _choose_batch(self, hosts: set[str]) -> Batch:
        """Schedules as a hypervisor that knows nothing of copies: on the host with fewest VMs."""
        listed_hosts = self._list_hosts()
        sources = sorted((host for host in listed_hosts if host["name"] in hosts),
                         key=lambda host: (host["domain"], host["name"]))[:self.batch_size]
        batch = Batch([host["name"] for host in sources], moves={}, return_moves={})
        volume_counts = {
            host["name"]: len(host["attached_volumes"]) for host in listed_hosts
            if host["name"] not in batch.hosts and host["is_up"] and not host["is_draining"]
            and host["maintenance"] is None}
        for source in sources:
            for volume in source["attached_volumes"]:
                if not volume_counts:
                    raise PatchError(f"no host can take volume {volume}")
                # Among equals, a patched host saves the VM a second move.
                destination = min(volume_counts,
                                  key=lambda name: (volume_counts[name], name in hosts))
                volume_counts[destination] += 1
                batch.moves.setdefault(source["name"], {})[volume] = destination
        return batch

    def _patch_batch(self, batch: Batch) -> None:
        work = self._record_pending_work(batch)
        if self.method == "drain":
            # All at once, so that no copy moves from one host of the batch to another.
            run_concurrently(lambda host: self._query("host", "drain", host), batch.hosts)
        run_concurrently(lambda host: self._patch_host(host, batch.moves), batch.hosts)
        self._finish_pending_work(batch, work)

    def _record_pending_work(self, batch: Batch) -> PendingWork:
        """A repeated run could not tell who drained a host, or which VMs have left it."""
        work = load_pending_work(self.state_path)
        if self.method == "drain":
            work.drained_hosts += [host["name"] for host in self._list_hosts()
                                   if host["name"] in batch.hosts and not host["is_draining"]]
        for destinations in batch.return_moves.values():
            work.return_hosts = destinations | work.return_hosts
        save_pending_work(self.state_path, work)
        return work

    def _finish_pending_work(self, batch: Batch, work: PendingWork) -> None:
        # `host undrain` would cancel a retirement.
        run_concurrently(lambda host: self._query("host", "undrain", host),
                         {host["name"] for host in self._list_hosts() if not host["is_retiring"]}
                         .intersection(batch.hosts, work.drained_hosts))
        listed_hosts = self._list_hosts()
        destinations = {host["name"] for host in listed_hosts
                        if host["name"] in batch.hosts and not host["is_draining"]}
        moves = group_moves([
            {"volume": volume, "source": host["name"], "destination": work.return_hosts[volume]}
            for host in listed_hosts for volume in host["attached_volumes"]
            if work.return_hosts.get(volume) in destinations - {host["name"]}])
        run_concurrently(lambda host: self._migrate(host, moves), moves)
        save_pending_work(self.state_path, PendingWork(
            [host for host in work.drained_hosts if host not in batch.hosts],
            {volume: host for volume, host in work.return_hosts.items()
             if host not in batch.hosts}))

    def _migrate(self, source: str, moves: Moves) -> None:
        if source in moves:
            run_program([*self.hook, "migrate", source, *map("=".join, moves[source].items())])

    def _patch_host(self, host: str, moves: Moves) -> None:
        self._migrate(host, moves)
        if self.method == "drain":
            self._wait("host", "drain", host, "--wait")
        self._wait("host", "maintenance", host)
        run_program([*self.hook, "patch", host])
        self._wait("host", "maintenance", host, "--end", "--wait")

    def _list_hosts(self) -> Any:
        return self._query("host", "list")["hosts"]

    def _query(self, *arguments: str) -> Any:
        for _ in range(ATTEMPT_COUNT - 1):
            try:
                return self._run_remora(*arguments)
            except PatchError as error:
                print(f"{error}; repeating it", file=sys.stderr)
        return self._run_remora(*arguments)

    def _wait(self, *arguments: str) -> None:
        """Commands that wait outlast an election by themselves."""
        self._run_remora(*arguments, "--timeout", str(self.timeout_s))

    def _run_remora(self, *arguments: str) -> Any:
        cluster_arguments = ["--cluster", self.cluster] if self.cluster else []
        return json.loads(run_program([self.remora, *arguments, "--json", *cluster_arguments]))


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, found '{text}'")
    return int(text)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("hosts", nargs="*", metavar="HOST")
    parser.add_argument("--all", action="store_true", help="patch every host")
    parser.add_argument("--hook", required=True, type=shlex.split, help="a command line")
    parser.add_argument("--method", choices=["drain", "maintenance", "plan"], default="plan",
                        help="default: %(default)s")
    parser.add_argument("--batch-size", type=parse_positive_integer, required=True,
                        help="the most hosts that are patched at once")
    parser.add_argument("--timeout", type=parse_positive_integer, default=7 * 24 * 3600,
                        metavar="SECONDS", help="for each drain, grant and catch-up")
    parser.add_argument("--remora", default="remora", metavar="PATH")
    parser.add_argument("--cluster", metavar="DIR")
    parser.add_argument("--state", type=Path, metavar="FILE",
                        help="default: one file per cluster in $XDG_STATE_HOME/remora")
    options = parser.parse_args()
    if options.all == bool(options.hosts):
        parser.error("expected either at least one HOST or --all")
    orchestrator = Orchestrator(options.remora, options.cluster, options.hook, options.method,
                                options.batch_size, options.timeout,
                                options.state or get_default_state_path(options.cluster))
    start_time = time.monotonic()
    try:
        counts = orchestrator.patch_hosts(None if options.all else options.hosts)
    except (PatchError, OSError) as error:
        print(f"patch_cluster: {error}", file=sys.stderr)
        return 1
    print(json.dumps({**counts, "duration_s": round(time.monotonic() - start_time, 3)}))
    return 0


if __name__ == "__main__":
    sys.exit(main())
