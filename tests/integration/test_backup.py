"""`volume export` of volumes in use, incremental exports, and `volume restore`."""

import itertools
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.support.cluster import BUILD_DIRECTORY, GIB, MIB, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest, run_tool
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def read_image(path):
    if path.suffix != ".qcow2":
        return path.read_bytes()
    run_tool("qemu-img", "check", "-f", "qcow2", path)
    run_tool("qemu-img", "convert", "-f", "qcow2", "-O", "raw", path, path.with_suffix(".flat"))
    return path.with_suffix(".flat").read_bytes()


def assert_image_equals(path, expected):
    is_equal = read_image(path) == expected  # pytest's diff of large values is too slow.
    assert is_equal, path


@contextmanager
def start_command(cluster, arguments):
    # If pytest runs under nohup, the command would inherit SIG_IGN for SIGHUP.
    with subprocess.Popen(["env", "--default-signal=HUP", BUILD_DIRECTORY / "remora",
                           *arguments.split(), "--json", "--cluster", cluster.directory],
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_partial_images(directory, image_count):
    wait_until(lambda: sum(path.stat().st_blocks > 0 for path in directory.glob("remora-partial-*"))
               == image_count, description="data in each partial image")


def test_incremental_exports_hold_only_the_changes_and_restore_each_state(cluster, tmp_path):
    guest = Guest(Volume(cluster, "db", 36 * MIB + 512))
    guest.write(MIB, 35 * MIB + 512)
    paths = [tmp_path / "full:0.qcow2", tmp_path / "1.qcow2", tmp_path / "daily" / "2.qcow2"]
    paths[2].parent.mkdir()
    states = []

    def export_next_state():
        index = len(states)
        states.append(bytes(guest.expected))
        base = f"--base {paths[index - 1]}" if index > 0 else ""
        return guest.volume.run("export", f"{paths[index]} {base}")["copied_bytes"]

    export_next_state()
    for block in random.Random(0).sample(range(2048), 100):
        guest.write(block * BLOCK_BYTES)
    guest.trim(11 * MIB + BLOCK_BYTES, 10 * MIB)
    assert export_next_state() == 100 * BLOCK_BYTES
    assert paths[1].stat().st_blocks * 512 < MIB

    guest.volume.run("resize", "--size 48MiB")
    guest.expected = guest.expected.ljust(48 * MIB, b"\0")
    guest.connect(guest.volume.migrate("host1"))
    guest.write(36 * MIB, MIB)
    guest.volume.run("detach")
    assert export_next_state() == MIB

    for index, (path, state) in enumerate(zip(paths, states)):
        assert_image_equals(path, state)
        cluster.run(f"volume restore copy{index} {path} --host host2")
        cluster.run(f"volume export copy{index} {tmp_path}/copy.raw --overwrite")
        assert_image_equals(tmp_path / "copy.raw", state)

    # Into a larger volume, whose later exports can still use the chain, and into a smaller one.
    guest.volume.run("restore", f"{paths[1]} --host host0 --overwrite")
    guest.volume.run("export", f"{tmp_path}/3.qcow2 --base {paths[2]}")
    assert_image_equals(tmp_path / "3.qcow2", states[1].ljust(48 * MIB, b"\0"))
    cluster.run(f"volume restore copy0 {paths[2]} --host host0 --overwrite")
    guest.connect(cluster.run("volume attach copy0 --host host1")["nbd_uri"])
    guest.check_content()


@pytest.mark.sanitized
def test_export_of_the_largest_volume_reads_only_its_data(cluster, tmp_path):
    volume = Volume(cluster, "db", 16384 * GIB)
    volume.run("export", f"{tmp_path}/empty.qcow2")
    handle = connect_nbd(volume.attach("host0"))
    offsets = (0, 4096 * GIB, volume.size_bytes - BLOCK_BYTES)
    for offset in offsets:
        handle.pwrite(b"\x07" * BLOCK_BYTES, offset)
    for name, options in (("full.qcow2", ""), ("top.qcow2", f"--base {tmp_path}/empty.qcow2")):
        path = tmp_path / name
        assert volume.run("export", f"{path} {options}")["copied_bytes"] == 3 * BLOCK_BYTES
        run_tool("qemu-img", "check", path)
        run_tool("qemu-io", "-r", *(f"-cread -P 7 {offset} 4k" for offset in offsets), path)


class OrderedWriter:
    """Alternates between two disks, and starts each write when the last one has completed."""

    def __init__(self, guests):
        self.guests = guests
        self.write_count = 0
        self.lock = threading.Lock()
        self.is_finished = threading.Event()

    def generate_writes(self):
        generator = random.Random(0)
        for number in itertools.count(1):
            block_count = generator.choice([4, self.guests[0].volume.size_bytes // BLOCK_BYTES])
            yield (number % 2, generator.randrange(block_count) * BLOCK_BYTES,
                   struct.pack("8sQ", b"ordered.", number) * (BLOCK_BYTES // 16))

    def run_writes(self):
        for disk_index, offset, data in self.generate_writes():
            if self.is_finished.wait(0.0001):
                return
            with self.lock:
                self.guests[disk_index].handle.pwrite(data, offset)
                self.write_count += 1

    def check_prefix(self, paths):
        """The images must hold exactly the first N writes. Returns N."""
        headers = (struct.unpack_from("8sQ", image, offset) for image in map(read_image, paths)
                   for offset in range(0, len(image), BLOCK_BYTES))
        write_count = max(number for tag, number in headers if tag == b"ordered.")
        disks = [bytearray(guest.expected) for guest in self.guests]
        for disk_index, offset, data in itertools.islice(self.generate_writes(), write_count):
            disks[disk_index][offset:offset + BLOCK_BYTES] = data
        for path, disk in zip(paths, disks):
            assert_image_equals(path, disk)
        return write_count


@pytest.mark.sanitized
@pytest.mark.cluster(copy_rate="4MiB")
def test_two_disks_are_exported_at_one_instant_through_faults(cluster, tmp_path):
    writer = OrderedWriter([create_filled_guest(cluster, name=name) for name in "ab"])

    def migrate_guest():
        for guest in writer.guests:
            with writer.lock:
                guest.connect(guest.volume.migrate("host4"))

    def kill_member():
        cluster.kill(writer.guests[0].volume.get_remote_hosts()[0])

    def check_export(names, options="", inject_fault=None):
        paths = [tmp_path / name for name in names]
        initial_count = wait_until(lambda: writer.write_count, description="a write")
        with start_command(cluster, f"volume export a {paths[0]} b {paths[1]} {options}") as export:
            if inject_fault:
                wait_for_partial_images(tmp_path, 2)
                export.send_signal(signal.SIGSTOP)
                inject_fault()
                count = writer.write_count + 50
                wait_until(lambda: writer.write_count > count, description="further writes")
                export.send_signal(signal.SIGCONT)
            output = json.loads(export.communicate(timeout=TIMEOUT_S)[0])
        assert export.returncode == 0, output
        assert writer.check_prefix(paths) >= initial_count
        return output["volumes"]

    with ThreadPoolExecutor() as executor:
        future = executor.submit(writer.run_writes)
        try:
            volumes = check_export(["a0.qcow2", "b0.qcow2"], inject_fault=migrate_guest)
            assert all(volume["pass_count"] > 1 for volume in volumes)
            for index in range(3):
                check_export([f"a{index + 1}.qcow2", f"b{index + 1}.qcow2"],
                             f"--base {tmp_path}/b{index}.qcow2 --base {tmp_path}/a{index}.qcow2")
            check_export(["a.raw", "b.qcow2"], inject_fault=kill_member)
        finally:
            writer.is_finished.set()
    future.result()


@pytest.mark.cluster(copy_rate="2MiB")
def test_export_includes_discards_and_growth_and_leaves_nothing_if_interrupted(cluster, tmp_path):
    guests = [create_filled_guest(cluster, 8 * MIB, name) for name in "ab"]
    paths = [tmp_path / "a.raw", tmp_path / "b.qcow2"]
    command = f"volume export a {paths[0]} b {paths[1]}"
    with start_command(cluster, command) as export:
        wait_for_partial_images(tmp_path, 2)
        export.terminate()
        assert export.wait(TIMEOUT_S) == 1
    assert list(tmp_path.iterdir()) == []

    with start_command(cluster, command) as export:
        wait_for_partial_images(tmp_path, 2)
        export.send_signal(signal.SIGSTOP)
        for guest in guests:
            guest.volume.run("resize", "--size 12MiB")
            guest.expected += bytes(4 * MIB)
            guest.connect(guest.uri)
            guest.write(11 * MIB)
            guest.trim(BLOCK_BYTES, 7 * MIB)
        export.send_signal(signal.SIGCONT)
        assert export.wait(TIMEOUT_S) == 0
    for guest, path in zip(guests, paths):
        assert_image_equals(path, guest.expected)


@pytest.mark.sanitized
def test_wrong_bases_chains_and_targets_are_refused(cluster, tmp_path):
    def assert_refused(command, message):
        with pytest.raises(CommandError, match=message):
            cluster.run(f"volume {command}")

    guest = create_filled_guest(cluster, MIB)
    full, top, new = (tmp_path / f"{name}.qcow2" for name in ("full", "top", "new"))
    guest.volume.run("export", str(full))
    guest.write()
    guest.volume.run("export", f"{top} --base {full}")
    guest.volume.run("export", f"{tmp_path}/db.raw")
    cluster.run(f"volume restore other {top} --host host0")
    for command, message in {
            f"export db {new} other": "has no FILE",
            f"export db {new} other {new}": "named twice",
            f"export absent {new}": "does not exist",
            f"export other {new} --base {full}": "export of another volume",
            f"export db {new} --base {full} --base {top}": "two bases",
            f"export db {new} --base {tmp_path}/db.raw": "not a qcow2 image that",
            f"export db {tmp_path}/new.raw --base {full}": "would be raw",
            f"export db {full} --base {top} --overwrite": "part of the base",
            f"import copy {top} --host host0": "volume restore",
            f"restore other {top} --host host0": "already exists; pass --overwrite",
            f"restore db {full} --host host0 --overwrite": "attached to host"}.items():
        assert_refused(command, message)
    guest.check_content()

    restore = f"restore other {top} --host host0 --overwrite"
    original = full.read_bytes()
    run_tool("qemu-io", "-c", "write 0 4k", full)
    assert_refused(restore, "opened for writing")
    assert_refused(f"export db {new} --base {full}", "opened for writing")
    full.write_bytes(original[:MIB])
    assert_refused(restore, "full.qcow2 is truncated")
    guest.volume.run("export", f"{full} --overwrite")
    assert_refused(restore, "full.qcow2 is another export")
    full.unlink()
    assert_refused(restore, "needs its base.*No such file")
    assert sorted(os.listdir(tmp_path)) == ["db.raw", "top.qcow2"]
    guest.connect(cluster.run("volume attach other --host host0")["nbd_uri"])
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_base_from_before_a_rollback_of_the_whole_cluster_is_refused(cluster, tmp_path):
    def write_blocks(offset, write_count):
        guest.connect(guest.volume.attach("host0"))
        for _ in range(write_count):
            guest.write(offset)
        guest.volume.run("detach")

    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("detach")
    cluster.stop()
    run_tool("cp", "-a", "--sparse=always", cluster.directory, tmp_path / "snapshot")
    cluster.start()
    write_blocks(0, 3)
    guest.volume.run("export", f"{tmp_path}/full.qcow2")
    cluster.stop()
    shutil.rmtree(cluster.directory)
    run_tool("mv", tmp_path / "snapshot", cluster.directory)
    cluster.start()
    for write_count in (1, 10):  # The volume's sequence is below the base's, and then above it.
        write_blocks(BLOCK_BYTES, write_count)
        with pytest.raises(CommandError, match="another history"):
            guest.volume.run("export", f"{tmp_path}/top.qcow2 --base {tmp_path}/full.qcow2")


def test_interrupted_overwrite_leaves_a_volume_that_only_a_restore_can_use(cluster, tmp_path):
    guest = create_filled_guest(cluster, 32 * MIB)
    guest.volume.run("export", f"{tmp_path}/db.qcow2")
    guest.volume.run("detach")
    guest.volume.run("limit", "--bandwidth 1MiB")
    command = f"volume restore db {tmp_path}/db.qcow2 --host host0 --overwrite"
    with start_command(cluster, command) as restore:
        guest.volume.wait_for_status(lambda status: status["is_importing"], "the restore")
        restore.terminate()
        assert restore.wait(TIMEOUT_S) == 1
    for verb, options in (("attach", "--host host0"), ("export", f"{tmp_path}/partial.raw")):
        with pytest.raises(CommandError, match="import"):
            guest.volume.run(verb, options)
    guest.volume.run("limit", "--bandwidth 0")
    cluster.run(command)
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()
