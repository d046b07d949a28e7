import bz2
import gzip
import lzma
import os
import random
import shlex
import shutil
import signal
import struct
import subprocess
import tarfile
import zipfile
from contextlib import contextmanager

import pytest

from tests.support.cluster import BUILD_DIRECTORY, CHUNK_BYTES, GIB, MIB, CommandError
from tests.support.guest import connect_nbd, create_filled_guest, run_tool
from tests.support.waiting import TIMEOUT_S, wait_until


def create_sparse_image(path, size_bytes=GIB):
    with open(path, "wb") as file:
        for offset in (0, size_bytes // 2 + 512, size_bytes - MIB):
            file.seek(offset)
            file.write(random.Random(offset).randbytes(MIB))
    return path


def transfer_image(cluster, verb, name, path, options=""):
    return cluster.run(f"volume {verb} {name} {shlex.quote(str(path))} --host host0 {options}")


def list_volumes(cluster):
    return cluster.run("volume list")["volumes"]


@contextmanager
def start_transfer(cluster, verb, name, path):
    """Yields the process once the volume is attached."""
    with subprocess.Popen([BUILD_DIRECTORY / "remora", "volume", verb, name, path, "--host",
                           "host0", "--cluster", cluster.directory],
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: cluster.run("volume list --owner host0")["volumes"],
                       description="the attachment")
            yield process
        finally:
            process.kill()


@contextmanager
def start_blocked_import(cluster, directory):
    """Its writes wait for host2, which pauses only now: a host that is down prevents the attach."""
    wrapper = directory / "qemu-img"
    wrapper.write_text(f"""#!/bin/sh
case "$*" in convert*nbd+unix:*) kill -STOP {cluster.get_processes()["host2"]["pid"]};; esac
exec {shutil.which("qemu-img")} "$@"
""")
    wrapper.chmod(0o755)
    source = create_sparse_image(directory / "source.raw")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(directory), prepend=":")
        with start_transfer(cluster, "import", "db", source) as process:
            wait_until(lambda: cluster.get_processes()["host2"]["state"] == "paused",
                       description="the start of the copy")
            yield process


@pytest.mark.sanitized
def test_raw_and_qcow2_round_trips_stay_sparse(cluster, tmp_path):
    source = create_sparse_image(tmp_path / "source.img")
    assert transfer_image(cluster, "import", "a", source)["format"] == "raw"
    status = cluster.run("volume show a")
    assert (status["size_bytes"], status["allocated_bytes"]) == (GIB, 3 * CHUNK_BYTES)
    assert (status["owner"], status["is_importing"]) == (None, False)

    transfer_image(cluster, "export", "a", tmp_path / "a.qcow2")
    transfer_image(cluster, "import", "b", tmp_path / "a.qcow2")
    transfer_image(cluster, "export", "b", tmp_path / "b.img")
    run_tool("qemu-img", "check", "-f", "qcow2", tmp_path / "a.qcow2")
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", source, tmp_path / "b.img")
    assert (tmp_path / "b.img").stat().st_size == GIB
    assert all(path.stat().st_blocks * 512 < 8 * MIB for path in tmp_path.iterdir())
    assert [volume["state"] for volume in list_volumes(cluster)] == ["detached"] * 2


def test_file_names_are_text(cluster, tmp_path):
    source = create_sparse_image(tmp_path / "source", 4 * MIB)
    for index, name in enumerate(["-o", "nbd:x", "json:{}", "a,b=c $(d) %s {}\n", "\udcff" * 255]):
        os.link(source, tmp_path / name)
        for verb, options in (("import", []), ("export", ["--overwrite"])):
            result = subprocess.run(
                [BUILD_DIRECTORY / "remora", "volume", verb, "--cluster", cluster.directory,
                 "--host", "host0", *options, "--", f"v{index}", name],
                cwd=tmp_path, capture_output=True, timeout=TIMEOUT_S)
            assert result.returncode == 0 and b"100%" in result.stderr, result
        assert not source.samefile(tmp_path / name)
        assert (tmp_path / name).read_bytes() == source.read_bytes()


def test_import_reads_only_the_given_file(cluster, tmp_path):
    base = create_sparse_image(tmp_path / "base.raw", 4 * MIB)
    run_tool("qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", tmp_path / "top.qcow2")
    run_tool("qemu-img", "create", "-f", "qcow2", "-o", f"data_file={tmp_path}/data",
             tmp_path / "split.qcow2", "4M")
    os.link(tmp_path / "top.qcow2", tmp_path / "guest.img")
    (tmp_path / "empty.raw").touch()
    os.mkfifo(tmp_path / "fifo")
    for name, options, message in (
            ("top.qcow2", "", "refers to the file.*base.raw"), ("split.qcow2", "", "refers to"),
            ("guest.img", "", "qcow2 header"), ("base.raw", "--format qcow2", "not in qcow2"),
            ("empty.raw", "", "size of 0 bytes"), ("absent", "", "does not exist"),
            ("fifo", "", "not a file")):
        with pytest.raises(CommandError, match=message):
            transfer_image(cluster, "import", "db", tmp_path / name, options)
    assert list_volumes(cluster) == []

    transfer_image(cluster, "import", "db", tmp_path / "guest.img", "--format raw")
    with pytest.raises(CommandError, match="already exists"):
        transfer_image(cluster, "import", "db", base)
    handle = connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"])
    assert handle.pread(512, 0) == (tmp_path / "guest.img").read_bytes()[:512]


def test_import_refuses_what_is_not_a_whole_raw_image(cluster, tmp_path):
    data = random.Random(0).randbytes(4096)
    source = tmp_path / "source"
    source.write_bytes(data)
    with tarfile.open(tmp_path / "ova", "w") as archive:
        archive.add(source, "disk.vmdk")
    with zipfile.ZipFile(tmp_path / "zip", "w") as archive:
        archive.write(source, "disk.img")
    for index, (message, content) in enumerate({
            "gzip": gzip.compress(data), "bzip2": bz2.compress(data), "xz": lzma.compress(data),
            "lzma": lzma.compress(data, lzma.FORMAT_ALONE), "zstd": b"\x28\xb5\x2f\xfd" + data,
            "a tar or OVA": (tmp_path / "ova").read_bytes(),
            "a zip": (tmp_path / "zip").read_bytes(), "an HTML": b"<!DOCTYPE html>Not found",
            "truncated.*partition": struct.pack("<450xB3xII48xH", 0x83, 1, 9, 0xAA55) + data,
            "truncated.*GPT": struct.pack("<512x8s24xQ", b"EFI PART", 2047) + data}.items()):
        for name in ("disk.img", "disk.raw"):
            (tmp_path / name).write_bytes(content)
            with pytest.raises(CommandError, match=f"is {message}.*--format raw"):
                transfer_image(cluster, "import", f"v{index}", tmp_path / name)
        # This would fail if a refusal had left the volume.
        transfer_image(cluster, "import", f"v{index}", tmp_path / "disk.img", "--format raw")
        handle = connect_nbd(cluster.run(f"volume attach v{index} --host host0")["nbd_uri"])
        assert handle.pread(handle.get_size(), 0).startswith(content)


def test_import_recognizes_variants_of_documents_and_sector_sizes(cluster, tmp_path):
    path = tmp_path / "disk.img"
    body = "<p>Not found</p>" * 100
    documents = [("\r\n <!DocType html>" + body).encode(), ("<HTML>" + body).encode(),
                 ("<!-- " + "license " * 2000).encode(), f"<Error>{body}</Error>".encode(),
                 *(("\ufeff<?xml ?>" + body).encode(encoding)
                   for encoding in ("utf-8", "utf-16-le", "utf-16-be"))]
    gpt_image = struct.pack("<4096x8s24xQ", b"EFI PART", MIB // 4096 - 1).ljust(MIB, b"\0")
    for content, message in [(gpt_image[:-512], "truncated.*GPT"),
                             *((document, "ML document") for document in documents)]:
        path.write_bytes(content)
        with pytest.raises(CommandError, match=message):
            transfer_image(cluster, "import", "db", path)
    for index, content in enumerate([gpt_image, b"<\x01</" * 1024, b"<" * 4096, b" " * 4096]):
        path.write_bytes(content)
        assert transfer_image(cluster, "import", f"v{index}", path)["size_bytes"] == len(content)


@pytest.mark.parametrize("sector_bytes", [512, 4096])
def test_import_infers_the_sector_size_of_an_mbr(cluster, tmp_path, sector_bytes):
    path = tmp_path / "disk.img"
    mbr = struct.pack("<450xB3xII48xH", 0x83, MIB // sector_bytes, 15 * MIB // sector_bytes, 0xaa55)
    path.write_bytes(mbr.ljust(16 * MIB, b"\0"))
    run_tool("mkfs.ext4", "-F", "-b", "4096", "-E", f"offset={MIB},nodiscard", path, "15M")
    assert transfer_image(cluster, "import", "whole", path)["size_bytes"] == 16 * MIB
    os.truncate(path, 8 * MIB)
    with pytest.raises(CommandError, match="truncated.*partition"):
        transfer_image(cluster, "import", "truncated", path)


@pytest.mark.sanitized
def test_import_refuses_a_truncated_image(cluster, tmp_path):
    source = tmp_path / "source"
    # Compressible, and not a whole number of clusters.
    source.write_text(random.Random(0).randbytes(MIB // 2 - 2048).hex())
    for index, options in enumerate([
            "qcow2", "qcow2 -o compat=0.10", "qcow2 -o cluster_size=512", "qcow2 -o extended_l2=on",
            "qcow2 -o preallocation=metadata", "qcow2 -c", "qcow2 -c -o compression_type=zstd",
            "qcow", "qed", "vdi", "vhdx", "vmdk", "vpc"]):
        image = tmp_path / f"disk.{options.split()[0]}"
        run_tool("qemu-img", "convert", "-f", "raw", "-O", *options.split(), source, image)
        if "-c" in options.split():
            data_end = len(image.read_bytes().rstrip(b"\0"))
            os.truncate(image, data_end + 2)  # Other writers do not pad the stream to a sector.
        else:
            data_end = image.read_bytes().rindex(source.read_bytes()[-512:]) + 512
        if image.suffix == ".qcow2":
            transfer_image(cluster, "import", f"v{index}", image)
        for size_bytes in (data_end - 1, data_end // 2, 4 * 65536 + 4, 3 * 65536 + 4, 512, 40):
            os.truncate(image, min(size_bytes, image.stat().st_size))
            is_parsed = image.suffix == ".qcow2" and size_bytes > 512
            with pytest.raises(CommandError, match="is truncated" if is_parsed else image.name):
                transfer_image(cluster, "import", "truncated", image)
    assert cluster.run("volume list --prefix truncated")["volumes"] == []


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_import_leaves_no_usable_volume(cluster, tmp_path, signal_number):
    with start_blocked_import(cluster, tmp_path) as process:
        process.send_signal(signal_number)
        cluster.run("dev resume host2")
        assert process.wait(TIMEOUT_S) != 0
    if signal_number == signal.SIGKILL:
        assert [volume["state"] for volume in list_volumes(cluster)] == ["importing"]
        for command in ("attach db --host host0", "attach db --host host1 --force",
                        "migrate db --to host1", f"export db {tmp_path}/out --host host0"):
            with pytest.raises(CommandError, match="import"):
                cluster.run(f"volume {command}")
        cluster.run("volume detach db")
        cluster.run("volume delete db")
    wait_until(lambda: list_volumes(cluster) == [], description="the deletion")


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_suspended_import_keeps_a_later_volume_of_the_same_name(cluster, tmp_path, is_interrupted):
    with start_blocked_import(cluster, tmp_path) as process:
        process.send_signal(signal.SIGSTOP)
        cluster.run("dev resume host2")
        cluster.run("volume detach db")
        cluster.run("volume delete db")
        cluster.run("volume create db --size 4MiB")
        if is_interrupted:
            process.terminate()
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_S) == 1
    assert cluster.run("volume show db")["size_bytes"] == 4 * MIB


def test_export_disturbs_no_guest_and_replaces_no_file_silently(cluster, tmp_path):
    guest = create_filled_guest(cluster)
    target = tmp_path / "db.raw"
    transfer_image(cluster, "export", "db", target)
    assert target.read_bytes() == guest.expected
    target.unlink()
    guest.write()
    guest.volume.run("detach")
    guest.volume.run("limit", "--bandwidth 1MiB")
    with start_transfer(cluster, "export", "db", target) as process:
        with pytest.raises(CommandError, match="attached"):
            guest.volume.attach("host0")
        process.terminate()
        assert "interrupted" in process.communicate(timeout=TIMEOUT_S)[1]
    assert list(tmp_path.iterdir()) == []
    wait_until(lambda: list_volumes(cluster)[0]["owner"] is None, description="the detach")

    with start_transfer(cluster, "export", "db", target) as process:
        target.write_text("other")
        guest.volume.run("limit", "--bandwidth 0")
        assert "File exists" in process.communicate(timeout=TIMEOUT_S)[1]
    with pytest.raises(CommandError, match="--overwrite"):
        transfer_image(cluster, "export", "db", target)
    assert list(tmp_path.iterdir()) == [target] and target.read_text() == "other"
    transfer_image(cluster, "export", "db", target, "--overwrite")
    assert target.read_bytes() == guest.expected
