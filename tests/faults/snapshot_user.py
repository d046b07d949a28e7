"""Creates, reads, clones, rolls back and deletes snapshots at random, and records their content."""

import logging
import math
import random
import struct
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from tests.faults.client import SECTOR_BYTES, decode_sector, get_content_name
from tests.faults.client_process import Attachment, ClientProcess
from tests.faults.deployed_cluster import HOST_NAMES, DeployedCluster
from tests.faults.history import ZERO_VALUE, History, load_history
from tests.faults.hypervisor import Hypervisor
from tests.faults.snapshot_checker import add_rollback, add_snapshot
from tests.support.cluster import CommandError
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

MAX_SNAPSHOT_COUNT = 10
MAX_CLONE_COUNT = 2
RECEIVE_PROBABILITY = 0.25
FENCED_REQUEST_RATE = 20
BLOCK_BYTES = 4096
STREAM_HEADER_BYTES, FRAME_CHECKSUM_BYTES = 16, 4
FRAME_HEADER = struct.Struct("<2I2Q")
HEADER_FRAME, DATA_FRAME, ZEROS_FRAME, END_FRAME = 1, 2, 3, 4


@dataclass(eq=False)
class Snapshot:
    volume: str
    name: str  # VOLUME@NAME
    start_ns: int  # Of its command. Equal within a group.
    end_ns: float  # Infinite until its command or a read has succeeded.
    is_acknowledged: bool
    values: list[int] | None = None  # By sector, from the first read.
    is_deletion_requested: bool = False
    is_deleted: bool = False
    user_count: int = 0  # Reads, rollbacks and creations of clones that need it.


class SnapshotHypervisor(Hypervisor):
    """Also rolls its volume back."""

    def __init__(self, volume: Volume, user: "SnapshotUser", seed: int,
                 vhost_user_fraction: float = 0.5) -> None:
        super().__init__(volume, user.history_directory / volume.name, seed, vhost_user_fraction)
        self.initial_values: list[int] = []
        self.parent: Snapshot | None = None
        self.needs_parent = False  # Until a flatten is requested.
        self._user = user
        self._rollbacks: list[tuple[int, int, Snapshot, int]] = []

    def load_history(self) -> History:
        history = load_history(self.history_directory.iterdir())
        history.initial_values = (self.parent and self.parent.values) or self.initial_values
        for start_ns, end_ns, snapshot, sector_count in self._rollbacks:
            assert snapshot.values is not None
            add_rollback(history, start_ns, end_ns, snapshot.values
                         + [ZERO_VALUE] * (sector_count - len(snapshot.values)))
        for snapshot in self._user.snapshots:
            if snapshot.volume == self.volume.name and snapshot.values is not None:
                add_snapshot(history, snapshot.name, snapshot.start_ns, snapshot.end_ns,
                             snapshot.values)
        return history

    def _start_client(self, attachment: Attachment, *options: str,
                      uses_vhost_user: bool | None = None) -> ClientProcess:
        return super()._start_client(attachment, f"--fenced-rate={FENCED_REQUEST_RATE}", *options,
                                     uses_vhost_user=uses_vhost_user)

    def _list_actions(self) -> list[Callable[[str], None]]:
        return super()._list_actions() + [self._roll_back] * 2

    def _roll_back(self, host: str) -> None:
        def try_roll_back(snapshot: Snapshot) -> str:
            try:
                with suppress(CommandError):  # A failed attach or rollback may have left an owner.
                    self.volume.run("detach", "--force")
                self.volume.cluster.run(f"volume rollback {snapshot.name}")
            except CommandError as error:
                logging.info("no rollback to %s: %s", snapshot.name, str(error).strip())
                return str(error)
            return ""

        with self._user.use_snapshot(self._random, self.volume.name) as snapshot:
            if snapshot is None:
                return
            self._begin_ownership_change()
            self.volume.run("detach")
            self._fence_client(self._owner)
            self._owner = None
            snapshot.user_count += snapshot.values is None  # The final check needs its content.
            start_ns = time.time_ns()
            wait_until(partial(try_roll_back, snapshot), lambda error: not error,
                       f"the rollback to {snapshot.name}")
            self._rollbacks.append((start_ns, time.time_ns(), snapshot,
                                    self._requested_size_bytes // SECTOR_BYTES))
        self._user.counts["rollbacks"] += 1
        self._replace_owner(self._request_attachment("attach --host", host))


class Clone(Volume):
    """With `is_received`, a stream copies the content of `parent` instead."""

    def __init__(self, cluster: DeployedCluster, name: str, parent: str, host: str,
                 is_received: bool) -> None:
        self.cluster, self.name = cluster, name
        if is_received:
            run_stream_command(cluster, ["receive", name, "--host", host],
                               run_stream_command(cluster, ["send", parent]))
        else:
            self.run(f"clone {parent}", f"--host {host}")
        self.size_bytes = self.get_status()["size_bytes"]


class SnapshotUser:
    """Several threads may call run()."""

    def __init__(self, cluster: DeployedCluster, history_directory: Path) -> None:
        self.history_directory = history_directory
        self.hypervisors: list[SnapshotHypervisor] = []
        self.snapshots: list[Snapshot] = []
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._lock = threading.Lock()
        self._clone_count = 0

    def run(self, is_finished: threading.Event, seed: int) -> None:
        generator = random.Random(seed)
        actions = [*3 * [self._create_snapshots], *3 * [self._read_any_snapshot],
                   *2 * [self._delete_snapshot], self._flatten_clone, self._export_volume]
        while not is_finished.wait(generator.uniform(0, 1)):
            action = generator.choice(actions)
            try:
                action(generator)
            except CommandError as error:
                logging.info("%s failed: %s", action.__name__.lstrip("_"), str(error).strip())

    def run_clone(self, is_finished: threading.Event, seed: int) -> None:
        """Creates one clone, and then moves it like the other volumes."""
        generator = random.Random(seed)
        is_finished.wait(generator.uniform(0, 15))
        while not is_finished.wait(generator.uniform(0, 2)):
            if hypervisor := self._try_clone(generator):
                hypervisor.wait_for_attachment()
                hypervisor.run(is_finished)

    @contextmanager
    def use_snapshot(self, generator: random.Random,
                     volume: str | None = None) -> Iterator[Snapshot | None]:
        """Yields an acknowledged snapshot, which is not deleted during the block."""
        with self._lock:
            candidates = [snapshot for snapshot in self.snapshots if snapshot.is_acknowledged
                          and not snapshot.is_deletion_requested
                          and volume in (None, snapshot.volume)]
            snapshot = generator.choice(candidates) if candidates else None
            if snapshot is not None:
                snapshot.user_count += 1
        try:
            yield snapshot
        finally:
            if snapshot is not None:
                with self._lock:
                    snapshot.user_count -= 1

    def check_snapshots(self, generator: random.Random) -> None:
        """Requires that the faults have ended. Reads every listed snapshot."""
        listed = {f"{entry['volume']}@{entry['name']}": entry
                  for entry in self._cluster.run("snapshot list")["snapshots"]}

        def check_snapshot(snapshot: Snapshot) -> None:
            is_usable = snapshot.name in listed and not listed[snapshot.name]["is_deleting"]
            if snapshot.is_deleted:
                assert not is_usable, f"the deleted snapshot {snapshot.name} is listed"
            elif is_usable:
                self._read_snapshot(snapshot, generator)
            else:
                assert snapshot.is_deletion_requested or not snapshot.is_acknowledged, (
                    f"the acknowledged snapshot {snapshot.name} is lost")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(check_snapshot, self.snapshots))

    def _create_snapshots(self, generator: random.Random) -> None:
        if sum(snapshot.is_acknowledged and not snapshot.is_deleted
               for snapshot in self.snapshots) >= MAX_SNAPSHOT_COUNT:
            return
        hypervisors = generator.sample(self.hypervisors, generator.choice([1, 1, 2, 3]))
        suffix, start_ns = f"@s{generator.getrandbits(32):x}", time.time_ns()
        group = [Snapshot(hypervisor.volume.name, hypervisor.volume.name + suffix, start_ns,
                          math.inf, False) for hypervisor in hypervisors]
        self.snapshots += group
        self._run_command(f"snapshot create {' '.join(snapshot.name for snapshot in group)}")
        for snapshot in group:
            snapshot.end_ns, snapshot.is_acknowledged = time.time_ns(), True
        self.counts["snapshots"] += len(group)

    def _delete_snapshot(self, generator: random.Random) -> None:
        with self._lock:
            candidates = [snapshot for snapshot in self.snapshots if snapshot.is_acknowledged
                          and not snapshot.is_deleted and snapshot.user_count == 0]
            if len(candidates) < MAX_SNAPSHOT_COUNT // 3:
                return
            snapshot = generator.choice(candidates)
            snapshot.is_deletion_requested = True
        self._run_command(f"snapshot delete {snapshot.name}")
        snapshot.is_deleted = True
        self.counts["snapshot deletions"] += 1
        for hypervisor in self.hypervisors:
            assert hypervisor.parent is not snapshot or not hypervisor.needs_parent, (
                f"{snapshot.name} was deleted, but has the clone {hypervisor.volume.name}")

    def _export_volume(self, generator: random.Random) -> None:
        """An export is checked like a snapshot that was deleted after its first read."""
        volume = generator.choice(self.hypervisors).volume.name
        name, start_ns = f"{volume}@export{generator.getrandbits(32):x}", time.time_ns()
        path = self.history_directory / name
        self._run_command(f"volume export {volume} {path} --format raw")
        end_ns, data, content_name = time.time_ns(), path.read_bytes(), get_content_name(volume)
        path.unlink()
        values = [decode_sector(content_name, sector, data[offset:offset + SECTOR_BYTES])
                  for sector, offset in enumerate(range(0, len(data), SECTOR_BYTES))]
        self.snapshots.append(Snapshot(volume, name, start_ns, end_ns, True, values,
                                       is_deletion_requested=True, is_deleted=True))
        self.counts["exports"] += 1

    def _try_clone(self, generator: random.Random) -> SnapshotHypervisor | None:
        with self.use_snapshot(generator) as snapshot:
            if snapshot is None:
                return None
            with self._lock:
                self._clone_count += 1
                name = f"{get_content_name(snapshot.volume)}.c{self._clone_count}"
            logging.info("clone %s %s", snapshot.name, name)
            is_received = generator.random() < RECEIVE_PROBABILITY
            try:
                volume = Clone(self._cluster, name, snapshot.name, generator.choice(HOST_NAMES),
                               is_received)
            except CommandError as error:
                logging.info("no clone %s: %s", name, str(error).strip())
                return None
            hypervisor = SnapshotHypervisor(volume, self, generator.getrandbits(32))
            hypervisor.parent, hypervisor.needs_parent = snapshot, not is_received
            snapshot.user_count += snapshot.values is None  # The final check needs its content.
            self.hypervisors.append(hypervisor)
        self.counts["received streams" if is_received else "clones"] += 1
        return hypervisor

    def _flatten_clone(self, generator: random.Random) -> None:
        hypervisor = generator.choice(self.hypervisors)
        if hypervisor.needs_parent:
            hypervisor.needs_parent = False
            self._run_command(f"volume flatten {hypervisor.volume.name}")
            self.counts["flattens"] += 1

    def _read_any_snapshot(self, generator: random.Random) -> None:
        with self.use_snapshot(generator) as snapshot:
            if snapshot is not None:
                self._read_snapshot(snapshot, generator)

    def _read_snapshot(self, snapshot: Snapshot, generator: random.Random) -> None:
        method = generator.choice(["nbd", "vhost-user", "stream"])
        logging.info("read %s by %s", snapshot.name, method)
        values = (self._read_stream(snapshot, generator) if method == "stream"
                  else self._read_attachment(snapshot, generator, method == "vhost-user"))
        with self._lock:
            snapshot.end_ns = min(snapshot.end_ns, time.time_ns())
            snapshot.values = snapshot.values or values
        differences = [(sector, *pair) for sector, pair in enumerate(
            zip(snapshot.values, values, strict=True)) if pair[0] != pair[1]]
        assert not differences, (f"{snapshot.name} has changed in {len(differences)} sectors when "
                                 f"read by {method}; (sector, before, after): {differences[:5]}")
        self.counts[f"snapshot reads by {method}"] += 1

    def _read_attachment(self, snapshot: Snapshot, generator: random.Random,
                         uses_vhost_user: bool) -> list[int]:
        sizes = [entry["size_bytes"]
                 for entry in self._cluster.run(f"snapshot list {snapshot.volume}")["snapshots"]
                 if snapshot.name.endswith("@" + entry["name"])]
        if not sizes:  # etcd may have been rolled back.
            raise CommandError(f"{snapshot.name} is not listed")
        arguments = f"{snapshot.name} --host {generator.choice(HOST_NAMES)}"
        path = self.history_directory / f"read{generator.getrandbits(32):x}.jsonl"
        try:
            output = self._run_command(f"snapshot attach {arguments}")
            client = ClientProcess(Attachment(output["host"], output["nbd_uri"],
                                              output["vhost_user_socket"]),
                                   sizes[0], path, uses_vhost_user, ["--scan"])
            try:
                client.process.wait(TIMEOUT_S / 6)
            except subprocess.TimeoutExpired:  # A recovery may end the attachment.
                raise CommandError(f"the read of {arguments} timed out") from None
            finally:
                client.stop()
        finally:
            with suppress(CommandError):
                self._cluster.run(f"snapshot detach {arguments}")
        operations = load_history([path]).operations
        path.unlink()
        self.counts["failed snapshot requests"] += sum(
            operation.outcome == "error" for operation in operations)
        return [value for operation in operations for value in operation.read_values]

    def _read_stream(self, snapshot: Snapshot, generator: random.Random) -> list[int]:
        """Applies an incremental stream to an earlier snapshot's content, if one is known."""
        with self.use_snapshot(generator, snapshot.volume) as base:
            base_values = base.values if base and base.end_ns < snapshot.start_ns else None
            options = ["--since", base.name.split("@")[1]] if base and base_values else []
            stream = run_stream_command(self._cluster, ["send", snapshot.name, *options])
        self.counts["incremental streams"] += bool(options)
        return decode_stream(stream, get_content_name(snapshot.name), base_values or [])

    def _run_command(self, command: str) -> dict[str, str]:
        logging.info("%s", command)
        output: dict[str, str] = self._cluster.run(command)
        logging.info("succeeded: %s", command)
        return output


def run_stream_command(cluster: DeployedCluster, arguments: list[str],
                       stream: bytes = b"") -> bytes:
    result = subprocess.run(
        [cluster.get_program(), "snapshot", *arguments, "--cluster", cluster.directory],
        input=stream, capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode >= 0, result.stderr
    if result.returncode != 0:
        raise CommandError(result.stderr.decode())
    return result.stdout


def decode_stream(stream: bytes, content_name: str, base_values: list[int]) -> list[int]:
    """Returns each sector's value. docs/snapshot-streams.md describes the format."""
    values, offset, kind = list(base_values), STREAM_HEADER_BYTES, HEADER_FRAME
    while kind != END_FRAME:
        kind, payload_bytes, first_block, block_count = FRAME_HEADER.unpack_from(stream, offset)
        offset += FRAME_HEADER.size
        if kind == HEADER_FRAME:
            sector_count = struct.unpack_from("<Q", stream, offset)[0] // SECTOR_BYTES
            values += [ZERO_VALUE] * (sector_count - len(values))
        first_sector = first_block * BLOCK_BYTES // SECTOR_BYTES
        end_sector = min(first_sector + block_count * BLOCK_BYTES // SECTOR_BYTES, len(values))
        for sector in range(first_sector, end_sector) if kind != HEADER_FRAME else []:
            start = offset + (sector - first_sector) * SECTOR_BYTES
            values[sector] = ZERO_VALUE if kind == ZEROS_FRAME else decode_sector(
                content_name, sector, stream[start:start + SECTOR_BYTES])
        offset += payload_bytes + FRAME_CHECKSUM_BYTES
    return values
