"""Stores a release's chain of exports with its cluster, for later versions to restore and extend.

Usage: /usr/bin/python3 -m tests.stored_clusters.create_exports PROGRAM \
           tests/stored_clusters/exports/VERSION.tar.xz

Each directory of expected/ has one export of volume `db`, db.qcow2, and the SHA-256 of the volume's
content, sha256. The concatenation of the chain's backing file names exceeds PATH_MAX.
"""

import hashlib
import tempfile
from pathlib import Path

from tests.stored_clusters.create import PatternGuest, archive_cluster, parse_arguments
from tests.support.cluster import KIB, MIB, Cluster
from tests.support.guest import BLOCK_BYTES

EXPORT_COUNT = 17
DIRECTORY_NAME_BYTES = 240


def write_exports(cluster: Cluster) -> None:
    guest = PatternGuest(cluster, "db", 8 * MIB + 512)
    guest.write_all_shapes()
    base_option = ""
    for index in range(EXPORT_COUNT):
        if index == 2:
            guest.trim(20 * KIB, 100 * KIB)
        elif index == 4:
            guest.volume.run("resize", "--size 20MiB")
            guest.expected = guest.expected.ljust(20 * MIB, b"\0")
            guest.connect(guest.volume.migrate("host1"))
            guest.write_all_shapes(12 * MIB)
        guest.write_pattern(3 * index * BLOCK_BYTES, 5 * BLOCK_BYTES)
        directory = cluster.directory / "expected" / f"{index:0{DIRECTORY_NAME_BYTES}}"
        directory.mkdir(parents=True)
        guest.volume.run("export", f"{directory}/db.qcow2 {base_option}")
        (directory / "sha256").write_text(hashlib.sha256(guest.expected).hexdigest())
        base_option = f"--base {directory}/db.qcow2"


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="remora-") as directory:
        cluster = Cluster(Path(directory), arguments.program.resolve())
        cluster.start("--nodes 4 --capacity 128MiB --replacement-delay 3600")
        try:
            write_exports(cluster)
        finally:
            cluster.stop()
        archive_cluster(cluster, arguments.archive)


if __name__ == "__main__":
    main()
