"""Runs PostgreSQL in a guest through live migrations and faults, and checks that nothing is lost.

Needs scripts/build.sh and scripts/build_guest.sh. Exits with 0 only if every check passes.
"""

import argparse
import random

from tests.qemu import database
from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.machine import FRONTENDS, MachineGroup, run_machines
from tests.support.cluster import GIB, run_cluster
from tests.support.volume import Volume

COMMITS_PER_STEP = 200


class Proof:
    def __init__(self, volume: Volume, machines: MachineGroup, frontend: str, scale: int,
                 seed: int) -> None:
        self._volume = volume
        self._cluster = volume.cluster
        self._machines = machines
        self._frontend = frontend
        self._scale = scale
        self._random = random.Random(seed)
        self._guest = ClusterGuest(machines, [volume], frontend, "host0")
        database.create_database(self._guest.machine, scale)
        self._benchmark = database.Benchmark(self._guest.machine, 0, scale)
        self._finish_step("created the database")

    def migrate(self, excluded_host: str | None = None) -> None:
        host = self._choose_host(excluded_host)
        pause_s = self._guest.migrate(host)
        self._finish_step(f"migrated to {host}, with the CPUs stopped for {pause_s * 1000:.0f} ms")

    def migrate_with_killed_member(self) -> None:
        member = self._random.choice(self._volume.get_remote_hosts())
        self._cluster.kill(member)
        self._finish_step(f"killed member {member}")
        self.migrate(excluded_host=member)
        self._cluster.restart(member)
        self._finish_step(f"restarted member {member}")

    def restart_owner(self) -> None:
        self._cluster.restart(self._guest.host)
        self._finish_step("restarted the owner's daemon")
        self._cluster.kill(self._guest.host)
        self._cluster.restart(self._guest.host)
        self._finish_step("killed and restarted the owner's daemon")

    def force_takeover(self) -> None:
        """The old guest is still committing, and learns of the takeover only from I/O errors."""
        fenced_machine = self._guest.machine
        self._guest = ClusterGuest(self._machines, [self._volume], self._frontend,
                                   self._choose_host(), is_forced=True)
        acknowledged_counts = self._benchmark.wait_for_exit(fenced_machine)
        assert fenced_machine.find_io_errors() != []
        database.recover_database(self._guest.machine)
        database.verify_commits(self._guest.machine, 0, acknowledged_counts)
        self._benchmark = database.Benchmark(self._guest.machine, 1, self._scale)
        self._finish_step(f"forced a takeover by {self._guest.host}, which has all "
                          f"{acknowledged_counts.total()} commits that the old guest acknowledged")
        fenced_machine.kill()

    def verify_after_cold_start(self) -> None:
        database.stop_server(self._guest.machine)
        acknowledged_counts = self._benchmark.wait_for_exit(self._guest.machine)
        assert self._guest.machine.find_io_errors() == []
        self._guest.power_off()
        self._guest = ClusterGuest(self._machines, [self._volume], self._frontend,
                                   self._choose_host())
        database.recover_database(self._guest.machine)
        database.verify_commits(self._guest.machine, 1, acknowledged_counts)
        database.verify_storage(self._guest.machine)
        self._volume.wait_until_converged()
        print(f"{self._frontend}: a cold start has all {acknowledged_counts.total()} commits since "
              "the takeover; pg_amcheck, pg_checksums, e2fsck and volume verify pass", flush=True)

    def _choose_host(self, excluded_host: str | None = None) -> str:
        return self._random.choice([host for host in self._cluster.get_host_names()
                                    if host not in (self._guest.host, excluded_host)])

    def _finish_step(self, description: str) -> None:
        machine = self._guest.machine
        commit_count = self._benchmark.wait_for_commits(machine, COMMITS_PER_STEP)
        assert (errors := machine.find_io_errors() + database.find_server_errors(machine)) == [], (
            errors)
        print(f"{self._frontend}: {description}; commit_count={commit_count}", flush=True)


def run_proof(frontend: str, migration_count: int, scale: int, seed: int) -> None:
    with run_cluster("--nodes 5") as cluster, run_machines() as machines:
        proof = Proof(Volume(cluster, "postgres", 4 * GIB), machines, frontend, scale, seed)
        faults = [proof.migrate_with_killed_member, proof.restart_owner, proof.force_takeover]
        # The faults divide the migrations into equal runs.
        for index in range(len(faults) + 1):
            for _ in range(index, migration_count, len(faults) + 1):
                proof.migrate()
            if index < len(faults):
                faults[index]()
        proof.verify_after_cold_start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--frontend", choices=FRONTENDS, help="default: each in turn")
    parser.add_argument("--migrations", type=int, default=20, metavar="COUNT",
                        help="besides the one with a killed member")
    parser.add_argument("--scale", type=int, default=4, help="pgbench's scale factor")
    parser.add_argument("--seed", type=int, default=1, help="selects the hosts")
    arguments = parser.parse_args()
    for frontend in [arguments.frontend] if arguments.frontend else FRONTENDS:
        run_proof(frontend, arguments.migrations, arguments.scale, arguments.seed)


if __name__ == "__main__":
    main()
