"""Stores a release's snapshots, clones and snapshot streams, in a cluster that was killed.

Usage: /usr/bin/python3 -m tests.stored_clusters.create_snapshots PROGRAM \\
           tests/stored_clusters/snapshots/VERSION.tar.xz

In the archive, expected/volumes/NAME and expected/snapshots/VOLUME@NAME hold the contents,
expected/metadata is a metadata backup that predates db@logged, and expected/streams has the full
stream of db@full and the incremental stream from there to db@incremental.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from tests.stored_clusters.create import (CHECKPOINT_WAIT_S, PatternGuest, archive_cluster,
                                          parse_arguments)
from tests.support.cluster import KIB, MIB, Cluster


def write_history(cluster: Cluster, expected_directory: Path) -> None:
    guest = PatternGuest(cluster, "db")

    def create_snapshot(source: PatternGuest, name: str) -> None:
        cluster.run(f"snapshot create {source.volume.name}@{name}")
        (expected_directory / f"snapshots/{source.volume.name}@{name}").write_bytes(source.expected)

    guest.write_all_shapes()
    create_snapshot(guest, "full")
    clone = PatternGuest(cluster, "clone", parent="db@full")
    clone.expected[:] = guest.expected
    clone.write_pattern(8 * KIB + 512, 16 * KIB)
    clone.trim(64 * KIB, 32 * KIB)
    create_snapshot(clone, "own")

    guest.write_all_shapes(128 * KIB)
    cluster.run("snapshot create db@deleted")
    guest.write_pattern(96 * KIB, 64 * KIB)
    guest.trim(16 * KIB, 32 * KIB)
    create_snapshot(guest, "incremental")
    cluster.run("snapshot delete db@deleted")
    guest.write_all_shapes(64 * KIB)
    # The new copy receives the retained versions from a fill.
    guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    for source in (guest, clone):
        source.volume.wait_until_converged()
    cluster.run(f"metadata backup {expected_directory}/metadata")
    time.sleep(CHECKPOINT_WAIT_S)

    # Only the logs hold these changes.
    guest.write_all_shapes(MIB)
    create_snapshot(guest, "logged")
    for source in (guest, clone):
        source.write_pattern(MIB, 8 * KIB)
        source.write_pattern(0, 12 * KIB)
        (expected_directory / "volumes" / source.volume.name).write_bytes(source.expected)


def write_streams(cluster: Cluster, program: Path, stream_directory: Path) -> None:
    for name, options in (("full", ""), ("incremental", "--since full")):
        with open(stream_directory / name, "wb") as stream:
            subprocess.run([program, "snapshot", "send", f"db@{name}", *options.split(),
                            "--cluster", cluster.directory], stdout=stream, check=True)


def main() -> None:
    arguments = parse_arguments()
    program = arguments.program.resolve()
    with tempfile.TemporaryDirectory(prefix="remora-") as directory:
        cluster = Cluster(Path(directory), program)
        cluster.start("--nodes 4 --capacity 128MiB --replacement-delay 3600")
        expected_directory = cluster.directory / "expected"
        for name in ("volumes", "snapshots", "streams"):
            (expected_directory / name).mkdir(parents=True)
        try:
            write_history(cluster, expected_directory)
            write_streams(cluster, program, expected_directory / "streams")
            cluster.kill(*cluster.get_processes())
        finally:
            cluster.stop()
        archive_cluster(cluster, arguments.archive)


if __name__ == "__main__":
    main()
