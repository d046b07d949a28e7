"""Shortening a chain of exports, and mistaken arguments of an export or a restore."""

import os
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError
from tests.support.nbd_handle import NbdHandle
from tests.support.volume import Volume


def connect_volume(cluster, name):
    handle = NbdHandle()
    handle.connect_uri(cluster.run(f"volume attach {name} --host host0")["nbd_uri"])
    return handle


def test_overlays_stay_valid_after_their_base_is_merged(cluster, tmp_path):
    volume = Volume(cluster, "data", MIB + 512)
    handle = connect_volume(cluster, "data")
    handle.pwrite(os.urandom(volume.size_bytes), 0)
    paths = [tmp_path / f"{index}.qcow2" for index in range(4)]
    volume.run("export", str(paths[0]))
    for index in (1, 2, 3):
        handle.pwrite(os.urandom(8192), index * 4096)
        handle.zero(4096, index * 65536)
        volume.run("export", f"{paths[index]} --base {paths[index - 1]}")
        if index > 1:
            result = cluster.run(f"volume merge-export {paths[index - 1]}")
            assert result["merged_paths"] == [str(paths[index - 2])]
            paths[index - 2].unlink()
    expected = handle.pread(volume.size_bytes, 0)
    cluster.run(f"volume restore copy {paths[3]} --host host0")
    assert connect_volume(cluster, "copy").pread(volume.size_bytes, 0) == expected
    subprocess.run(["qemu-img", "convert", paths[3], tmp_path / "raw"], check=True)
    assert (tmp_path / "raw").read_bytes() == expected

    paths[2].write_bytes(paths[2].read_bytes().replace(expected[:512], bytes(512)))
    overlay = paths[3].read_bytes()
    with pytest.raises(CommandError, match="corrupt"):
        cluster.run(f"volume merge-export {paths[3]}")
    assert paths[3].read_bytes() == overlay


def test_export_refuses_stdout_and_restore_warns_of_another_volume(cluster, tmp_path):
    volume = Volume(cluster, "data", MIB)
    Volume(cluster, "other", MIB)
    with pytest.raises(CommandError, match="seekable file"):
        volume.run("export", "-")
    volume.run("export", str(tmp_path / "data.qcow2"))
    for name in ("data", "other"):
        result = subprocess.run(
            [BUILD_DIRECTORY / "remora", "volume", "restore", name, tmp_path / "data.qcow2",
             "--host", "host0", "--overwrite", "--cluster", cluster.directory],
            capture_output=True, text=True, check=True)
        assert ("export of another volume" in result.stderr) == (name == "other")
