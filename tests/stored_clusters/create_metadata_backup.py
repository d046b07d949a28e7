"""Stores a release's metadata backup, together with the cluster that it describes.

Usage: /usr/bin/python3 -m tests.stored_clusters.create_metadata_backup PROGRAM \\
           tests/stored_clusters/metadata_backups/VERSION.tar.xz

The archive holds the backup in expected/metadata, each volume's content in expected/volumes/NAME,
and no data of etcd. The cluster has been recovered once, and has changed after the backup.
"""

import shutil
import tempfile
from pathlib import Path

from tests.stored_clusters.create import PatternGuest, archive_cluster, parse_arguments
from tests.support.cluster import KIB, MIB, Cluster
from tests.support.volume import Volume


def write_volumes(cluster: Cluster, backup_path: Path) -> dict[str, bytes]:
    guests = {name: PatternGuest(cluster, name)
              for name in ("attached", "detached", "reattached", "deleted")}
    for name, guest in guests.items():
        guest.write_all_shapes()
        guest.volume.wait_until_converged()
        if name != "attached":
            guest.volume.run("detach")
    cluster.run("metadata recover")
    guests["attached"].write_pattern(0, 8 * KIB)
    Volume(cluster, "unattached", MIB).run("limit", "--iops 5000")
    cluster.run(f"metadata backup {backup_path}")

    guests.pop("deleted").volume.run("delete")
    reattached = guests["reattached"]
    reattached.connect(reattached.volume.attach("host0"))
    guests["created"] = PatternGuest(cluster, "created")
    for name in ("reattached", "created", "attached"):
        guests[name].write_all_shapes(MIB)
        guests[name].volume.wait_until_converged()
    contents = {name: bytes(guest.expected) for name, guest in guests.items()}
    return contents | {"unattached": bytes(MIB)}


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="remora-") as directory:
        cluster = Cluster(Path(directory), arguments.program.resolve())
        cluster.start("--nodes 4 --capacity 128MiB --replacement-delay 3600")
        volumes_directory = cluster.directory / "expected/volumes"
        volumes_directory.mkdir(parents=True)
        try:
            contents = write_volumes(cluster, cluster.directory / "expected/metadata")
            cluster.kill(*cluster.get_processes())
        finally:
            cluster.stop()
        for name, content in contents.items():
            (volumes_directory / name).write_bytes(content)
        shutil.rmtree(cluster.get_data_directory("etcd"))
        archive_cluster(cluster, arguments.archive)


if __name__ == "__main__":
    main()
