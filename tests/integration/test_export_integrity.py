"""An export or a restore succeeds only with the content that the volume had."""

import hashlib
import os
import random
import shutil
import signal
import struct

import pytest

from tests.integration.test_backup import (assert_image_equals, start_command,
                                           wait_for_partial_images)
from tests.integration.test_stored_clusters import StoredVolume, stored_cluster  # noqa: F401
from tests.support.cluster import BUILD_DIRECTORY, KIB, MIB, REPOSITORY_DIRECTORY, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest, run_tool
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S

EXPORT_ARCHIVES = sorted(REPOSITORY_DIRECTORY.glob("tests/stored_clusters/exports/*.tar.xz"))


def read_volume(cluster, name):
    handle = connect_nbd(cluster.run(f"volume attach {name} --host host1")["nbd_uri"])
    size_bytes = handle.get_size()
    content = b"".join(handle.pread(min(MIB, size_bytes - offset), offset)
                       for offset in range(0, size_bytes, MIB))
    cluster.run(f"volume detach {name}")
    return content


def compute_sha256(content):
    return hashlib.sha256(content).hexdigest()


def assert_volume_equals(cluster, name, expected):
    assert compute_sha256(read_volume(cluster, name)) == compute_sha256(expected)


def assert_refused(cluster, command, message):
    with pytest.raises(CommandError, match=message):
        cluster.run(f"volume {command}")


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xff]), offset)


def corrupt_data(path, block):
    invert_byte(path, path.read_bytes().index(block))


def commit_overlay(path, _block):
    overlay = path.with_name("guest.qcow2")
    run_tool("qemu-img", "create", "-f", "qcow2", "-b", path, "-F", "qcow2", overlay)
    run_tool("qemu-io", "-c", "write 512k 64k", overlay)
    run_tool("qemu-img", "commit", overlay)


def clear_l1_entry(path, _block):
    content = bytearray(path.read_bytes())
    struct.pack_into(">Q", content, struct.unpack_from(">Q", content, 40)[0], 0)
    path.write_bytes(content)


def corrupt_sequence(path, _block):
    invert_byte(path, path.read_bytes().index(b"rmra") + 24)


def truncate_file(path, _block):
    os.truncate(path, path.stat().st_size // 2)


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("modify_file, message", [
    (corrupt_data, "checksum"), (commit_overlay, "checksum"), (clear_l1_entry, "checksum"),
    (corrupt_sequence, "header .* is corrupt"), (truncate_file, "is truncated")])
def test_modified_chain_file_is_refused(cluster, tmp_path, modify_file, message):
    guest = create_filled_guest(cluster, MIB)
    full, top = tmp_path / "full.qcow2", tmp_path / "top.qcow2"
    guest.volume.run("export", str(full))
    guest.write(0, 64 * KIB)
    guest.volume.run("export", f"{top} --base {full}")
    exported_content = bytes(guest.expected)
    guest.write(128 * KIB)
    guest.volume.run("detach")
    for path, offset in ((full, 256 * KIB), (top, 0)):
        original = path.read_bytes()
        modify_file(path, exported_content[offset:offset + BLOCK_BYTES])
        assert_refused(cluster, f"export db {tmp_path}/new.qcow2 --base {top}", message)
        assert_refused(cluster, f"restore copy {top} --host host0", message)
        assert_refused(cluster, f"restore db {top} --host host0 --overwrite", message)
        if path == full:
            assert_refused(cluster, f"import copy {full} --host host0", message)
        path.write_bytes(original)
    assert_volume_equals(cluster, "db", guest.expected)
    cluster.run(f"volume restore copy {top} --host host0")
    assert_volume_equals(cluster, "copy", exported_content)


@pytest.mark.cluster(nodes=3)
def test_export_through_a_socket_has_a_checksum(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB + 512)
    guest.volume.run("detach")
    path = tmp_path / "db.qcow2"
    guest.volume.run("export", f"{path} --host host0")
    assert_image_equals(path, guest.expected)
    assert_refused(cluster, f"export db {tmp_path}/top.qcow2 --base {path}", "without --host")
    cluster.run(f"volume restore copy {path} --host host0")
    assert_volume_equals(cluster, "copy", guest.expected)

    corrupt_data(path, guest.expected[:BLOCK_BYTES])
    assert_refused(cluster, f"restore copy {path} --host host0 --overwrite", "checksum")
    run_tool("qemu-io", "-c", "write -P 7 0 4k", path)
    assert_refused(cluster, f"restore copy {path} --host host0 --overwrite", "--allow-modified")
    assert_volume_equals(cluster, "copy", guest.expected)
    cluster.run(f"volume restore copy {path} --host host0 --overwrite --allow-modified")
    assert_volume_equals(cluster, "copy", b"\x07" * BLOCK_BYTES + guest.expected[BLOCK_BYTES:])


@pytest.mark.cluster(nodes=3)
def test_restore_fails_if_the_export_changes_after_its_verification(cluster, tmp_path):
    guest = create_filled_guest(cluster, 128 * MIB)
    path = tmp_path / "db.qcow2"
    guest.volume.run("export", str(path))
    last_block_offset = path.read_bytes().index(guest.expected[-BLOCK_BYTES:])
    guest.volume.run("detach")
    guest.volume.run("limit", "--bandwidth 1MiB")
    with start_command(cluster, f"volume restore db {path} --host host0 --overwrite") as restore:
        guest.volume.wait_for_status(lambda status: status["is_importing"], "the restore")
        invert_byte(path, last_block_offset)
        guest.volume.run("limit", "--bandwidth 0")
        assert "changed during the copy" in restore.communicate(timeout=TIMEOUT_S)[0]
    assert guest.volume.get_status()["is_importing"]
    path.unlink()


@pytest.mark.cluster(nodes=3)
def test_restore_keeps_reading_a_base_that_is_replaced_after_its_verification(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    full, top = tmp_path / "full.qcow2", tmp_path / "top.qcow2"
    guest.volume.run("export", str(full))
    guest.write()
    guest.volume.run("export", f"{top} --base {full}")
    expected_sha256 = compute_sha256(guest.expected)
    guest.fill()
    volume = Volume(cluster, "copy", 2**43)
    volume.run("limit", "--iops 100")  # Zeroing the volume takes 8,192 requests.
    with start_command(cluster, f"volume restore copy {top} --host host0 --overwrite") as restore:
        volume.wait_for_status(lambda status: status["is_importing"], "the restore")
        guest.volume.run("export", f"{full} --overwrite")
        volume.run("limit", "--iops 0")
        assert restore.wait(TIMEOUT_S) == 0
    assert compute_sha256(connect_nbd(volume.attach("host0")).pread(MIB, 0)) == expected_sha256


@pytest.mark.cluster(nodes=3)
def test_overwrite_keeps_the_volume_if_the_image_is_unreadable(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("detach")
    source, encrypted, compressed, empty = (
        tmp_path / name for name in ("a.raw", "encrypted.qcow2", "compressed.qcow2", "empty.raw"))
    source.write_text(random.Random(0).randbytes(MIB // 2).hex())
    run_tool("qemu-img", "convert", "-O", "qcow2", "--object", "secret,id=key,data=test",
             "-o", "encrypt.format=aes,encrypt.key-secret=key", source, encrypted)
    run_tool("qemu-img", "convert", "-O", "qcow2", "-c", source, compressed)
    content = compressed.read_bytes()
    compressed.write_bytes(content[:-128 * KIB] + b"\xff" * 128 * KIB)
    empty.touch()
    for path, message in ((compressed, "error while reading"), (encrypted, "is encrypted"),
                          (empty, "size of 0 bytes")):
        assert_refused(cluster, f"restore db {path} --host host0 --overwrite", message)
        assert_volume_equals(cluster, "db", guest.expected)
    compressed.write_bytes(content)
    guest.volume.run("restore", f"{compressed} --host host0 --overwrite")
    assert_volume_equals(cluster, "db", source.read_bytes())


def copy_cluster(cluster, source, destination):
    """Stops the cluster during the copy."""
    cluster.stop()
    shutil.rmtree(destination, ignore_errors=True)
    run_tool("cp", "-a", "--sparse=always", source, destination)
    cluster.start()


def write_in_new_epoch(guest, offset, write_count):
    guest.connect(guest.volume.attach("host0"))
    for _ in range(write_count):
        guest.write(offset)
    guest.volume.run("detach")


@pytest.mark.cluster(nodes=3)
def test_base_from_another_history_is_refused_once_its_sequences_are_reused(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("detach")
    copy_cluster(cluster, cluster.directory, tmp_path / "snapshot")
    guest.connect(guest.volume.attach("host0"))
    guest.write(9 * BLOCK_BYTES)
    guest.write(0)
    guest.volume.run("export", f"{tmp_path}/full.qcow2")
    copy_cluster(cluster, tmp_path / "snapshot", cluster.directory)
    shutil.rmtree(tmp_path / "snapshot")
    for _ in range(3):  # The volume's epoch equals the base's, and then exceeds it.
        write_in_new_epoch(guest, 0, 10)
        assert_refused(cluster, f"export db {tmp_path}/top.qcow2 --base {tmp_path}/full.qcow2",
                       "another history.*block 9,")


@pytest.mark.cluster(nodes=3, copy_rate="1MiB")
def test_export_fails_if_the_cluster_is_rolled_back_between_its_passes(cluster, tmp_path):
    guest = create_filled_guest(cluster, 8 * MIB)
    guest.volume.run("detach")
    copy_cluster(cluster, cluster.directory, tmp_path / "snapshot")
    guest.connect(guest.volume.attach("host0"))
    guest.write(0)
    with start_command(cluster, f"volume export db {tmp_path}/db.raw") as export:
        wait_for_partial_images(tmp_path, 1)
        export.send_signal(signal.SIGSTOP)
        copy_cluster(cluster, tmp_path / "snapshot", cluster.directory)
        shutil.rmtree(tmp_path / "snapshot")
        guest.connect(guest.volume.attach("host0"))
        guest.write(BLOCK_BYTES, MIB)
        export.send_signal(signal.SIGCONT)
        assert "rolled back during the export" in export.communicate(timeout=TIMEOUT_S)[0]


@pytest.mark.sanitized
@pytest.mark.parametrize("stored_cluster", EXPORT_ARCHIVES, indirect=True,
                         ids=lambda path: path.name)
def test_stored_chain_is_restored_and_extended(stored_cluster):  # noqa: F811
    """The concatenation of the chain's backing file names exceeds PATH_MAX."""
    cluster = stored_cluster
    paths = sorted(cluster.directory.glob("expected/*/db.qcow2"))
    for path in (paths[0], paths[2], paths[4], paths[-1]):
        cluster.run(f"volume restore copy {path} --host host0 --overwrite")
        assert compute_sha256(read_volume(cluster, "copy")) == path.with_name("sha256").read_text()

    guest = Guest(StoredVolume(cluster, "db"), "host1")
    guest.expected = bytearray(read_volume(cluster, "copy"))
    # No overlay replaces this block of the full export.
    block_offset = paths[0].read_bytes().index(guest.expected[4 * MIB:4 * MIB + BLOCK_BYTES])
    invert_byte(paths[0], block_offset)
    assert_refused(cluster, f"export db {cluster.directory}/new.qcow2 --base {paths[-1]}",
                   "block 1024,|checksum")
    invert_byte(paths[0], block_offset)

    descriptor_limit = 48
    while len(paths) <= descriptor_limit:
        guest.write(len(paths) * BLOCK_BYTES)
        paths.append(cluster.directory / "expected" / f"{len(paths):0240}" / "db.qcow2")
        paths[-1].parent.mkdir()
        result = guest.volume.run("export", f"{paths[-1]} --base {paths[-2]}")
        assert result["copied_bytes"] == BLOCK_BYTES
    run_tool("prlimit", f"--nofile={descriptor_limit}", BUILD_DIRECTORY / "remora", "volume",
             "restore", "extended", paths[-1], "--host", "host0", "--cluster", cluster.directory)
    assert_volume_equals(cluster, "extended", guest.expected)
    invert_byte(paths[0], block_offset)
    assert_refused(cluster, f"restore corrupt {paths[-1]} --host host0", "checksum")


@pytest.mark.cluster(nodes=3)
@pytest.mark.sanitized
@pytest.mark.parametrize("export_options, commands", [("", ["import"]),
                                                      ("--host host0", ["import", "restore"])])
def test_export_opened_for_writing_is_verified(cluster, tmp_path, export_options, commands):
    guest = create_filled_guest(cluster, MIB + 512)
    guest.volume.run("detach")
    path = tmp_path / "db.qcow2"
    guest.volume.run("export", f"{path} {export_options}")
    run_tool("qemu-io", "-c", "read 0 512", path)
    intact_content = path.read_bytes()
    for command in commands:
        for modify_file in (corrupt_data, clear_l1_entry, corrupt_sequence):
            modify_file(path, guest.expected[:BLOCK_BYTES])
            assert_refused(cluster, f"{command} {command} {path} --host host0",
                           "db.qcow2 .*checksum.*--allow-modified")
            path.write_bytes(intact_content)
        cluster.run(f"volume {command} {command} {path} --host host0")
        assert_volume_equals(cluster, command, guest.expected)
    run_tool("qemu-img", "resize", path, "2M")
    assert_refused(cluster, f"import resized {path} --host host0", "--allow-modified")
    cluster.run(f"volume import resized {path} --host host0 --allow-modified")
    assert_volume_equals(cluster, "resized", guest.expected.ljust(2 * MIB, b"\0"))


@pytest.mark.cluster(nodes=3)
def test_overlay_merged_with_its_base_is_verified(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    for offset in (4096, 16384 + 1024, 65536 - 512):  # `rebase` omits these sectors.
        guest.write_zeroes(offset, 1024)
    full, top = tmp_path / "full.qcow2", tmp_path / "top.qcow2"
    guest.volume.run("export", str(full))
    guest.write(0)
    guest.volume.run("export", f"{top} --base {full}")
    run_tool("qemu-img", "rebase", "-b", "", top)
    cluster.run(f"volume restore copy {top} --host host0")
    assert_volume_equals(cluster, "copy", guest.expected)
    for path in (top, full):
        corrupt_data(path, guest.expected[-BLOCK_BYTES:])
    for command in ("import", "restore"):
        assert_refused(cluster, f"{command} corrupt {top} --host host0", "checksum")
        assert_refused(cluster, f"{command} corrupt {full} --host host0 --allow-modified",
                       "checksum")


@pytest.mark.cluster(nodes=3)
def test_image_that_qemu_marked_corrupt_is_refused(cluster, tmp_path):
    path = tmp_path / "image.qcow2"
    run_tool("qemu-img", "create", "-f", "qcow2", path, "1M")
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), struct.pack(">Q", 1 << 1), 72)  # incompatible_features
    for command in ("import", "restore"):
        assert_refused(cluster, f"{command} db {path} --host host0", "marked .* as corrupt")
    run_tool("qemu-img", "check", "-r", "all", path)
    cluster.run(f"volume import db {path} --host host0")
