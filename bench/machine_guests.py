"""Runs the VMs of one host of a cluster on separate machines. See docs/scale.md.

Each volume that is attached to the host gets a VM: `remora-bench load`, which checks every read.
When the host is draining, each VM is suspended to the end of its volume, and the volume migrates.
This program on the destination resumes the VM, so the check continues across machines.
"""

import argparse
import contextlib
import json
import random
import struct
import sys
import tempfile
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import nbd

from bench.commands import (MIB, BenchmarkError, get_statistics, make_command,
                            run_interactive_load, run_remora)

# The volume's last bytes hold a length and the compressed state file. The length is zero while the
# VM runs, so a VM that was lost with its host starts anew.
STATE_AREA_BYTES = 16 * MIB
LENGTH_FORMAT = struct.Struct("<Q")
SECTOR_BYTES = 512
POLL_INTERVAL_S = 0.5
MAX_GUEST_COUNT = 64


@contextlib.contextmanager
def connect_volume(uri: str) -> Iterator[tuple[Any, int]]:
    """Yields an NBD handle and the offset of the state area."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    yield handle, handle.get_size() - STATE_AREA_BYTES
    handle.shutdown()


def save_state(uri: str, state_path: Path) -> None:
    state = zlib.compress(state_path.read_bytes(), level=1)
    area = LENGTH_FORMAT.pack(len(state)) + state
    with connect_volume(uri) as (handle, offset):
        handle.pwrite(area + bytes(-len(area) % SECTOR_BYTES), offset)


def restore_state(uri: str, state_path: Path) -> int:
    """Creates `state_path` if a VM was suspended. Returns the length of the VM's own range."""
    with connect_volume(uri) as (handle, offset):
        area = handle.pread(STATE_AREA_BYTES, offset)
        length, = LENGTH_FORMAT.unpack_from(area)
        if length != 0:
            state_path.write_bytes(zlib.decompress(area[LENGTH_FORMAT.size:][:length]))
        handle.zero(SECTOR_BYTES, offset)
        return offset


class Hypervisor:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._deadline = time.monotonic() + options.duration
        self._is_draining = False

    def run(self) -> list[dict[str, Any]]:
        """Returns a report for each VM that ran here."""
        guests: dict[str, Future[dict[str, Any]]] = {}
        with ThreadPoolExecutor(MAX_GUEST_COUNT) as executor:
            while time.monotonic() < self._deadline:
                host = self._query("host list", self._options.host)["hosts"][0]
                self._is_draining = host["is_draining"]
                for volume in host["attached_volumes"]:
                    if volume not in guests:
                        guests[volume] = executor.submit(self._run_guest, volume)
                time.sleep(POLL_INTERVAL_S)
        return [guest.result() for guest in guests.values()]

    def _run_guest(self, volume: str) -> dict[str, Any]:
        uri = self._query("volume attach", volume, "--host", self._options.host)["nbd_uri"]
        with tempfile.TemporaryDirectory() as directory:
            state_path = Path(directory, "state")
            length_bytes = restore_state(uri, state_path)
            report = {"volume": volume, "was_resumed": state_path.exists()}
            report |= self._run_load(uri, state_path, length_bytes)
            save_state(uri, state_path)
        if self._is_draining:
            hosts = [host["name"] for host in self._query("host list")["hosts"]
                     if host["is_up"] and not host["is_draining"]]
            self._query("volume migrate", volume, "--to", random.Random(volume).choice(hosts))
        return report

    def _run_load(self, uri: str, state_path: Path, length_bytes: int) -> dict[str, Any]:
        """Runs until the deadline or a drain, and then reads the whole range back."""
        command = make_command(
            self._options.build / "remora-bench",
            f"load --json --quiet --length {length_bytes} {self._options.workload}",
            "--uri", uri, "--state", state_path, *([] if state_path.exists() else ["--prefill"]))
        with run_interactive_load(command) as report:
            start_time = time.time()
            while time.monotonic() < self._deadline and not self._is_draining:
                time.sleep(POLL_INTERVAL_S)
        return {"read_back_bytes": report["read_back_bytes"], **get_statistics(report),
                "requests_by_unix_second": count_requests(report["timeline"], start_time)}

    def _query(self, arguments: str, *suffix: object) -> Any:
        return run_remora(self._options.build / "remora", arguments, *suffix)


def count_requests(timeline: list[Any], start_time: float) -> dict[int, int]:
    counts: Counter[int] = Counter()
    for entry in timeline:
        if entry["phase"] == "load":
            statistics = entry["guests"]["database"]
            counts[int(start_time)] += statistics["write"]["count"] + statistics["read"]["count"]
            start_time += entry["duration_s"]
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host", help="this machine's host in $REMORA_CLUSTER")
    parser.add_argument("--duration", type=float, required=True, metavar="SECONDS")
    parser.add_argument("--build", type=Path, default=Path("build/release"), metavar="DIR")
    parser.add_argument("--workload", default="--depth 16 --write-rate 1 --read-rate 1",
                        help="options of `remora-bench load` (default: %(default)s)")
    options = parser.parse_args()
    try:
        print(json.dumps({"host": options.host, "guests": Hypervisor(options).run()}))
    except (BenchmarkError, nbd.Error) as error:
        print(f"machine_guests: {error}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
