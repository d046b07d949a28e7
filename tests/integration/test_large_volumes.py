"""Copies of volumes with many chunks, whose coverage the guest's reads fragment."""

import random
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import nbd
import pytest

from tests.support.cluster import MIB, Cluster
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.volume import Volume, is_converged
from tests.support.waiting import TIMEOUT_S, wait_until

GIB = 1024 * MIB
CHUNK_BYTES = 4 * MIB
BATCH_SIZE = 64


def split_into_batches(chunks: Sequence[int]) -> list[Sequence[int]]:
    return [chunks[index:index + BATCH_SIZE] for index in range(0, len(chunks), BATCH_SIZE)]


class SparseGuest:
    """Uses the first block of each chunk, and writes those of every `stride`-th chunk."""

    def __init__(self, cluster: Cluster, name: str, size_bytes: int, stride: int) -> None:
        self.volume = Volume(cluster, name, size_bytes)
        self.handle = connect_nbd(self.volume.attach("host0"))
        self.chunks = range(size_bytes // CHUNK_BYTES)
        self.data_chunks = self.chunks[::stride]
        self.write_count = 0
        self._expected: dict[int, bytes] = {}
        self._random = random.Random(name)

    def write(self, chunks: Iterable[int]) -> None:
        cookies = []
        for chunk in chunks:
            self._expected[chunk] = self._random.randbytes(BLOCK_BYTES)
            data = nbd.Buffer.from_bytearray(bytearray(self._expected[chunk]))
            cookies.append(self.handle.aio_pwrite(data, chunk * CHUNK_BYTES))
        self._wait_for_commands(cookies)
        self.write_count += len(cookies)

    def check(self, chunks: Iterable[int]) -> None:
        buffers = {chunk: nbd.Buffer(BLOCK_BYTES) for chunk in chunks}
        self._wait_for_commands([self.handle.aio_pread(buffer, chunk * CHUNK_BYTES)
                                 for chunk, buffer in buffers.items()])
        for chunk, buffer in buffers.items():
            assert buffer.to_bytearray() == self._expected.get(chunk, bytes(BLOCK_BYTES)), chunk

    def check_written_blocks(self) -> None:
        for batch in split_into_batches(list(self._expected)):
            self.check(batch)

    def send_random_requests(self) -> None:
        self.write(self._random.sample(self.data_chunks, BATCH_SIZE // 8))
        self.check(self._random.sample(self.chunks, BATCH_SIZE // 2)
                   + self._random.sample(self.data_chunks, BATCH_SIZE // 2))

    def _wait_for_commands(self, cookies: list[int]) -> None:
        for cookie in cookies:
            while not self.handle.aio_command_completed(cookie):
                assert self.handle.poll(TIMEOUT_S * 1000), "a request timed out"


@contextmanager
def run_random_requests(guests: list[SparseGuest]) -> Iterator[None]:
    """Checks every read during the block, and all data after it."""
    is_finished = threading.Event()

    def send_requests(guest: SparseGuest) -> None:
        while not is_finished.is_set():
            guest.send_random_requests()

    with ThreadPoolExecutor(len(guests)) as executor:
        futures = [executor.submit(send_requests, guest) for guest in guests]
        try:
            yield
        finally:
            is_finished.set()
    for guest, future in zip(guests, futures):
        future.result()
        guest.check_written_blocks()


@pytest.fixture(params=[(500, 8), (5000, 80)], ids=["500GiB", "5000GiB"])
def guest(request, cluster):
    size_gib, stride = request.param
    sparse_guest = SparseGuest(cluster, "db", size_gib * GIB, stride)
    for batch in split_into_batches(sparse_guest.data_chunks):
        sparse_guest.write(batch)
    return sparse_guest


def test_drain_finishes_under_random_reads(cluster, guest):
    volume = guest.volume
    guest.handle = connect_nbd(volume.migrate(volume.get_hosts_without_copy()[0]))
    with run_random_requests([guest]):
        cluster.run("host drain host0")
        volume.wait_until_converged(excluded_host="host0")


def test_member_catches_up_with_writes_to_many_chunks(cluster, guest):
    host = guest.volume.get_remote_hosts()[0]
    cluster.kill(host)
    for batch in split_into_batches(guest.data_chunks):
        guest.write(batch[::2])
    cluster.restart(host)
    # Reads reach a member that is behind only if it is local.
    guest.handle = connect_nbd(guest.volume.migrate(host))
    with run_random_requests([guest]):
        guest.volume.wait_until_converged()
    assert guest.volume.get_member(host)["filled_bytes"] < len(guest.data_chunks) * BLOCK_BYTES


def test_48_empty_volumes_catch_up_after_a_restart(cluster):
    guests = [SparseGuest(cluster, f"vm{index}", 200 * GIB, 1) for index in range(48)]
    with run_random_requests(guests):
        wait_until(lambda: guests[-1].write_count > 0, description="a write to each volume")
        # The daemon closes its stores first, so they miss the last writes.
        cluster.restart("host0")
        for guest in guests:
            guest.volume.wait_for_status(is_converged, "three full copies")
    for guest in guests:
        guest.volume.run("verify")
