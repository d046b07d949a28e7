"""Keeps a suspended VM's expected content at the end of its volume, so any host can resume it."""

import contextlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import nbd

from bench.commands import MIB

STATE_AREA_BYTES = 16 * MIB
SECTOR_BYTES = 512
# The start time of the step that suspended the VM, and the length of the compressed state file.
# Both are zero while the VM runs, and so after it was lost with its machine.
HEADER_FORMAT = struct.Struct("<QQ")


@contextlib.contextmanager
def connect_volume(uri: str) -> Iterator[tuple[Any, int]]:
    """Yields an NBD handle and the offset of the state area."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    yield handle, handle.get_size() - STATE_AREA_BYTES
    handle.shutdown()


def write_state(uri: str, state_path: Path, start_time: float) -> None:
    state = zlib.compress(state_path.read_bytes(), level=1)
    header = HEADER_FORMAT.pack(int(start_time), len(state)).ljust(SECTOR_BYTES, b"\0")
    with connect_volume(uri) as (handle, offset):
        handle.pwrite(header + state + bytes(-len(state) % SECTOR_BYTES), offset)


def read_state(uri: str, state_path: Path) -> int:
    """Returns the `start_time` of write_state() and creates `state_path`, or returns 0."""
    with connect_volume(uri) as (handle, offset):
        start_time, length = HEADER_FORMAT.unpack_from(handle.pread(SECTOR_BYTES, offset))
        if length != 0:
            state = handle.pread(length + -length % SECTOR_BYTES, offset + SECTOR_BYTES)
            state_path.write_bytes(zlib.decompress(state[:length]))
    return int(start_time)


def clear_state(uri: str) -> None:
    with connect_volume(uri) as (handle, offset):
        handle.zero(SECTOR_BYTES, offset)


def probe_volume(uri: str) -> bool:
    """Writes and reads a sector that no VM uses. Returns False if the socket does not serve."""
    try:
        with connect_volume(uri) as (handle, offset):
            handle.pwrite(b"\1" * SECTOR_BYTES, offset - SECTOR_BYTES)
            handle.pread(SECTOR_BYTES, offset - SECTOR_BYTES)
    except nbd.Error:
        return False
    return True
