"""A volume of a cluster, operated through the CLI."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from tests.support.cluster import Cluster, Json
from tests.support.waiting import POLL_INTERVAL_S, wait_until


class Volume:
    def __init__(self, cluster: Cluster, name: str, size_bytes: int, host: str = "host0",
                 parent: str | None = None) -> None:
        """Creates the volume with a copy on `host`, as a clone if `parent` names a snapshot."""
        self.cluster = cluster
        self.name = name
        self.size_bytes = size_bytes
        self.run("create" if parent is None else f"clone {parent}",
                 f"--size {size_bytes} --host {host}")

    def run(self, verb: str, options: str = "") -> Json:
        output: Json = self.cluster.run(f"volume {verb} {self.name} {options}")
        return output

    def attach(self, host: str, is_forced: bool = False) -> str:
        return str(self.run("attach", f"--host {host} {'--force' if is_forced else ''}")["nbd_uri"])

    def waive_lost_members(self) -> None:
        """Runs the command that `volume show` names once two of three stores are lost."""
        command = f"volume attach {self.name} --host {self.get_status()['owner']} --force"
        wait_until(lambda: self.cluster.run_as_text(f"volume show {self.name}"),
                   lambda text: command in str(text), f"the advice to run `{command}`")
        self.cluster.run(command)

    def prepare_migration(self, host: str) -> str:
        return str(self.run("prepare-migration", f"--to {host}")["nbd_uri"])

    def migrate(self, host: str) -> str:
        return str(self.run("migrate", f"--to {host}")["nbd_uri"])

    def get_status(self) -> Json:
        return self.run("show")

    def get_member(self, host: str) -> Json:
        return next(member for member in self.get_status()["members"] if member["host"] == host)

    def get_remote_hosts(self) -> list[str]:
        """Returns the hosts other than the owner that hold a copy."""
        status = self.get_status()
        return sorted(set(status["replica_hosts"]) - {status["owner"]})

    def get_hosts_without_copy(self) -> list[str]:
        """The spare's host comes last."""
        status = self.get_status()
        member_hosts = {member["host"] for member in status["members"]}
        return sorted(set(self.cluster.get_host_names()) - set(status["replica_hosts"]),
                      key=lambda host: (host in member_hosts, host))

    def wait_for_status(self, predicate: Callable[[Json], object], description: str) -> Json:
        return wait_until(self.get_status, predicate, f"{description} in volume {self.name}")

    def wait_for_complete_copies(self) -> None:
        """A write commits on any three members, so a slow copy may receive it only by a fill."""
        self.wait_for_status(
            lambda status: all(member["completeness"] == 1 for member in status["members"]
                               if member["role"] == "full" and member["is_reachable"]),
            "complete copies")

    def wait_for_trimmed_spare(self) -> None:
        """A spare that still holds the writes would be complete without a copy."""
        self.wait_for_status(
            lambda status: all(member["completeness"] == 0 and member["is_reachable"]
                               for member in status["members"] if member["role"] == "spare"),
            "a trimmed spare")

    def wait_for_partial_copy(self) -> Json:
        """Returns an incoming member that has completed some chunks but not all."""
        def find_member(status: Json) -> Json:
            return next((member for member in status["members"] if member["role"] == "incoming"
                         and 0 < member["completeness"] < 1), {})
        return find_member(self.wait_for_status(find_member, "a partial copy"))

    def wait_until_converged(self, excluded_host: str | None = None) -> Json:
        """Waits for exactly three full copies, one on the owner, and checks that they agree."""
        status = self.wait_for_status(
            lambda status: is_converged(status) and excluded_host not in status["replica_hosts"],
            "three full copies")
        self.run("verify")
        return status

    @contextmanager
    def require_three_copies(self) -> Iterator[None]:
        """Fails if `min_durable_copies` is below 3 in any sample taken during the block."""
        samples: list[Json] = []
        is_finished = threading.Event()

        def collect_samples() -> None:
            while not is_finished.wait(POLL_INTERVAL_S):
                samples.append(self.get_status())

        with ThreadPoolExecutor() as executor:
            future = executor.submit(collect_samples)
            try:
                yield
            finally:
                is_finished.set()
        future.result()
        samples.append(self.get_status())
        assert [status for status in samples if status["min_durable_copies"] < 3] == []


def is_converged(status: Json) -> bool:
    copies = [member for member in status["members"] if member["role"] != "spare"]
    is_local = status["owner"] is None or (
        status["owner"] in status["replica_hosts"] and status["locality"] == 1)
    return (len(copies) == len(status["replica_hosts"]) == 3 and is_local
            and (status["min_durable_copies"] or 0) >= 3
            and all(member["role"] == "full" and member["is_reachable"]
                    and member["completeness"] == 1 and member["damaged_chunk_count"] == 0
                    for member in copies))
