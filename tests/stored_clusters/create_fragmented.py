"""Stores a cluster that was killed while it copied a large volume under random reads.

The arguments are those of create.py. In the archive, `expected` is a JSON object with each written
chunk's generation, and the copy's host and completeness before its last checkpoint.
"""

import json
import random
import struct
import tempfile
import time
from pathlib import Path

from tests.stored_clusters.create import CHECKPOINT_WAIT_S, archive_cluster, parse_arguments
from tests.support.cluster import CHUNK_BYTES, GIB, Cluster
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.volume import Volume

CHUNK_COUNT = 500 * GIB // CHUNK_BYTES
DATA_CHUNKS = range(0, CHUNK_COUNT, 64)


def make_block(chunk: int, generation: int) -> bytes:
    """Returns the first block of `chunk`, whose other blocks are never written."""
    return struct.pack("<II", chunk, generation) * (BLOCK_BYTES // 8)


def write_partial_copy(cluster: Cluster) -> None:
    volume = Volume(cluster, "large", CHUNK_COUNT * CHUNK_BYTES)
    handle = connect_nbd(volume.attach("host0"))
    generations = dict.fromkeys(DATA_CHUNKS, 0)
    generator = random.Random(0)

    def write_chunk(chunk: int) -> None:
        generations[chunk] += 1
        handle.pwrite(make_block(chunk, generations[chunk]), chunk * CHUNK_BYTES)

    def send_random_requests(count: int) -> None:
        for _ in range(count):
            write_chunk(generator.choice(DATA_CHUNKS))
            for chunk in [generator.choice(DATA_CHUNKS), *generator.sample(range(CHUNK_COUNT), 8)]:
                handle.pread(BLOCK_BYTES, chunk * CHUNK_BYTES)

    for chunk in DATA_CHUNKS:
        write_chunk(chunk)
    host = volume.get_hosts_without_copy()[0]
    handle = connect_nbd(volume.migrate(host))
    volume.wait_for_partial_copy()
    send_random_requests(300)
    completeness = volume.get_member(host)["completeness"]
    time.sleep(CHECKPOINT_WAIT_S)
    send_random_requests(100)
    member = volume.get_member(host)
    cluster.kill(*cluster.get_processes())
    assert completeness < member["completeness"] < 0.9, (completeness, member)
    (cluster.directory / "expected").write_text(
        json.dumps({"host": host, "completeness": completeness, "generations": generations}))


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="remora-") as directory:
        cluster = Cluster(Path(directory), arguments.program.resolve())
        cluster.start("--nodes 4 --capacity 256MiB --replacement-delay 3600 --copy-rate 128KiB")
        try:
            write_partial_copy(cluster)
        finally:
            cluster.stop()
        archive_cluster(cluster, arguments.archive)


if __name__ == "__main__":
    main()
