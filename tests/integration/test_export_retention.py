"""Shortening a chain of exports, and mistaken arguments of an export or a restore."""

import os
import re
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, REPOSITORY_DIRECTORY, CommandError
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


@pytest.mark.cluster(nodes=3)
def test_documented_job_keeps_seven_exports_and_reports_a_failed_merge(cluster, tmp_path):
    document = (REPOSITORY_DIRECTORY / "docs" / "backup.md").read_text()
    job = re.search(r"## Retention.*?```sh\n(.*?)```", document, re.DOTALL).group(1)
    environment = os.environ | {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}",
                                "REMORA_CLUSTER": str(cluster.directory)}

    def run_job(script, day):
        return subprocess.run(["sh", "-c", script.replace("$(date +%F)", str(day))], cwd=tmp_path,
                              env=environment).returncode

    Volume(cluster, "data", MIB)
    for day in range(1, 9):
        assert run_job(job, day) == 0
    assert sorted(path.stem for path in tmp_path.iterdir()) == list("2345678")
    assert run_job(job.replace("remora volume merge-export", "false"), 9) != 0


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("verb", ["restore", "import"])
def test_command_on_another_machine_fails_before_it_reads_the_export(cluster, tmp_path, verb):
    """The export is corrupt, which only its verification would find."""
    volume = Volume(cluster, "data", MIB)
    data = os.urandom(MIB)
    uri = volume.attach("host0")
    connect_volume(cluster, "data").pwrite(data, 0)
    path = tmp_path / "data.qcow2"
    volume.run("export", str(path))
    path.write_bytes(path.read_bytes().replace(data[:512], bytes(512)))
    socket_directory = os.path.dirname(uri.split("socket=")[1])
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c",
         f'mount -t tmpfs none {socket_directory} && exec "$@"', "sh", BUILD_DIRECTORY / "remora",
         "volume", verb, "copy", path, "--host", "host0", "--cluster", cluster.directory],
        capture_output=True, text=True)
    assert "Run the command on the machine of host host0" in result.stderr, result
    assert [entry["name"] for entry in cluster.run("volume list")["volumes"]] == ["data"]
