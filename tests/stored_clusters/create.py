"""Stores a small cluster of a release, which every later version must open.

Usage: /usr/bin/python3 -m tests.stored_clusters.create PROGRAM tests/stored_clusters/VERSION.tar.xz

The archive holds the stores, etcd's data, the configuration files, and each volume's expected
content in expected/NAME. It holds no certificate or key.
"""

import argparse
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.cluster import CHUNK_BYTES, KIB, MIB, Cluster
from tests.support.guest import BLOCK_BYTES, Guest
from tests.support.volume import Volume

SECTOR_BYTES = 512
VOLUME_BYTES = 3 * CHUNK_BYTES
CHECKPOINT_WAIT_S = 12  # Above StoreOptions::checkpoint_delay.


class PatternGuest(Guest):
    """Writes sectors that compress well, and that differ by volume, offset and write."""

    def __init__(self, cluster: Cluster, name: str, size_bytes: int = VOLUME_BYTES,
                 parent: str | None = None) -> None:
        super().__init__(Volume(cluster, name, size_bytes, parent=parent))
        self._write_count = 0

    def write_pattern(self, offset: int, length: int) -> None:
        self._write_count += 1
        data = b"".join(
            struct.pack("<20sIQ", self.volume.name.encode(), self._write_count, sector_offset) * 16
            for sector_offset in range(offset, offset + length, SECTOR_BYTES))
        self.handle.pwrite(data, offset)
        self.expected[offset:offset + length] = data

    def write_all_shapes(self, base_offset: int = 0) -> None:
        """Writes a long extent, single blocks, parts of blocks, and across a chunk boundary."""
        self.write_pattern(base_offset, 256 * KIB)
        for index in range(0, 32, 3):
            self.write_pattern(base_offset + index * BLOCK_BYTES, BLOCK_BYTES)
        self.write_pattern(base_offset + BLOCK_BYTES + SECTOR_BYTES, 9 * SECTOR_BYTES)
        self.write_pattern(base_offset + CHUNK_BYTES - 32 * KIB, 64 * KIB)
        self.write_pattern(len(self.expected) - SECTOR_BYTES, SECTOR_BYTES)


def write_checkpointed_state(cluster: Cluster) -> dict[str, PatternGuest]:
    names = ["written", "zeroed", "migrated", "prepared", "detached", "degraded", "deleted"]
    guests = {name: PatternGuest(cluster, name) for name in names}
    for guest in guests.values():
        guest.write_all_shapes()
    guests["empty"] = PatternGuest(cluster, "empty", MIB)

    guests["zeroed"].trim(0, CHUNK_BYTES)
    guests["zeroed"].write_pattern(64 * KIB, 64 * KIB)
    guests["zeroed"].write_zeroes(68 * KIB + SECTOR_BYTES, 16 * KIB)
    migrated = guests["migrated"]
    migrated.connect(migrated.volume.migrate(migrated.volume.get_hosts_without_copy()[0]))
    migrated.write_all_shapes(128 * KIB)
    for guest in guests.values():
        guest.volume.wait_until_converged()
    for name in ("detached", "deleted"):
        guests[name].volume.run("detach")
    guests.pop("deleted").volume.run("delete")
    time.sleep(CHECKPOINT_WAIT_S)
    return guests


def write_logged_state(cluster: Cluster, guests: dict[str, PatternGuest]) -> None:
    """Leaves changes that only the logs hold, and writes that one member has missed."""
    guests["written"].write_all_shapes(MIB)
    guests["written"].write_pattern(0, 8 * KIB)
    guests["zeroed"].write_zeroes(96 * KIB, 8 * KIB)
    prepared = guests["prepared"].volume
    prepared.prepare_migration(prepared.get_remote_hosts()[0])
    cluster.kill(guests["degraded"].volume.get_remote_hosts()[0])
    guests["degraded"].write_all_shapes(64 * KIB)


def archive_cluster(cluster: Cluster, archive: Path) -> None:
    subprocess.run(["tar", "--create", "--sparse", "--use-compress-program=xz -9", "--file",
                    archive, "--directory", cluster.directory, "client.toml", "clients", "config",
                    "data", "dev.toml", "expected"], check=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Stores a small cluster of a release.")
    parser.add_argument("program", type=Path, help="The release's remora binary")
    parser.add_argument("archive", type=Path)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="remora-") as directory:
        cluster = Cluster(Path(directory), arguments.program.resolve())
        cluster.start("--nodes 4 --capacity 128MiB --replacement-delay 3600")
        try:
            guests = write_checkpointed_state(cluster)
            write_logged_state(cluster, guests)
            cluster.kill(*cluster.get_processes())
        finally:
            cluster.stop()
        (cluster.directory / "expected").mkdir()
        for name, guest in guests.items():
            (cluster.directory / "expected" / name).write_bytes(guest.expected)
        archive_cluster(cluster, arguments.archive)


if __name__ == "__main__":
    main()
