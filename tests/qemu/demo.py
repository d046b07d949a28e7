"""Live-migrates a Linux guest around a new cluster, under a verifying write load on ext4."""

import argparse

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.machine import FRONTENDS, is_kvm_usable, run_machines
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import GIB, Cluster, run_cluster
from tests.support.volume import Volume

HOST_COUNT = 5


def run_demo(cluster: Cluster, frontend: str, migration_count: int) -> None:
    print(f"Starting a guest on host0 with ext4 over {frontend}, "
          f"under {'KVM' if is_kvm_usable() else 'software emulation'}.")
    with run_machines() as machines:
        volume = Volume(cluster, "demo", GIB)
        guest = ClusterGuest(machines, [volume], frontend, "host0")
        load = WriteLoad(guest.machine)
        load.wait_for_round(guest.machine)
        for index in range(1, migration_count + 1):
            source = guest.host
            pause_s = guest.migrate(f"host{index % HOST_COUNT}")
            round_count = load.wait_for_round(guest.machine)
            status = volume.get_status()
            print(f"{source} -> {status['owner']}: CPUs stopped for {pause_s * 1000:.0f} ms; "
                  f"{round_count} rounds verified; {status['locality']:.0%} of the data is local; "
                  f"{status['min_durable_copies']} copies")
        round_count = load.stop(guest.machine)
        guest.power_off()

        guest = ClusterGuest(machines, [volume], frontend, f"host{HOST_COUNT - 1}")
        verify_file_system(guest.machine, round_count)
        volume.wait_until_converged()
        print(f"No I/O error. After a cold start on {guest.host}, e2fsck finds no fault, the files "
              f"hold round {round_count}, and the three copies agree.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--frontend", choices=FRONTENDS, default="vhost-user")
    parser.add_argument("--migrations", type=int, default=10, metavar="COUNT")
    arguments = parser.parse_args()
    print(f"Starting {HOST_COUNT} hosts.")
    with run_cluster(f"--nodes {HOST_COUNT}") as cluster:
        run_demo(cluster, arguments.frontend, arguments.migrations)


if __name__ == "__main__":
    main()
