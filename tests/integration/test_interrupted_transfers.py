"""What an import, a restore or an export leaves if it is suspended, gets signals or fails late."""

import os
import random
import signal
import subprocess
import time

import pytest

from tests.integration.test_backup import start_command, wait_for_partial_images
from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError
from tests.support.guest import connect_nbd, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def create_raw_image(path, size_bytes=MIB):
    path.write_bytes(random.Random(path.name).randbytes(size_bytes))
    return path


def wait_until_suspended(process):
    wait_until(lambda: os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG),
               description="SIGSTOP of the command")


@pytest.fixture
def suspending_image(tmp_path, monkeypatch):
    """A raw image. A command gets SIGSTOP when qemu-img has copied this image to a volume."""
    wrapper = tmp_path / "qemu-img"
    wrapper.write_text(f"""#!/bin/sh
PATH='{os.environ["PATH"]}' qemu-img "$@" || exit
case "$(readlink -- "$@") $*" in *suspending.raw*nbd+unix:*) kill -STOP $PPID;; esac
""")
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    return create_raw_image(tmp_path / "suspending.raw")


@pytest.fixture
def verifying_image(tmp_path, suspending_image):
    """A raw image. A restore gets SIGSTOP when qemu-img has verified this image."""
    with open(tmp_path / "qemu-img", "a") as wrapper:
        wrapper.write(
            'case "$(readlink -- "$@") $*" in *verifying.raw*null-co*) kill -STOP $PPID;; esac\n')
    return create_raw_image(tmp_path / "verifying.raw")


@pytest.fixture
def suspending_target(tmp_path, suspending_image):
    """An existing file. An export gets SIGSTOP when qemu-img has written its replacement."""
    with open(tmp_path / "qemu-img", "a") as wrapper:
        wrapper.write('case "$*" in *nbd+unix:*remora-partial-*) kill -STOP $PPID;; esac\n')
    return create_raw_image(tmp_path / "target.raw", 16)


def assert_volume_content(cluster, expected):
    handle = connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"])
    is_equal = handle.pread(len(expected), 0) == expected
    assert is_equal


def test_verifying_restore_does_not_overwrite_a_later_restore(cluster, tmp_path, verifying_image):
    volume = Volume(cluster, "db", MIB)
    command = "volume restore db {} --host host0 --overwrite"
    second_image = create_raw_image(tmp_path / "second.raw")
    with start_command(cluster, command.format(verifying_image)) as first_restore:
        wait_until_suspended(first_restore)
        status = volume.get_status()
        volume.run("detach")
        cluster.run(command.format(second_image))
        first_restore.send_signal(signal.SIGCONT)
        assert first_restore.wait(TIMEOUT_S) == 1
    assert (status["owner"], status["is_importing"]) == ("host0", False)
    assert_volume_content(cluster, second_image.read_bytes())


@pytest.mark.parametrize("is_replaced", [False, True])
def test_restore_copies_the_file_that_it_verified(cluster, tmp_path, verifying_image, is_replaced):
    Volume(cluster, "db", MIB)
    expected = verifying_image.read_bytes()
    command = f"volume restore db {verifying_image} --host host0 --overwrite"
    with start_command(cluster, command) as restore:
        wait_until_suspended(restore)
        verifying_image.unlink()
        if is_replaced:
            verifying_image.write_bytes(b"x" * MIB)
        restore.send_signal(signal.SIGCONT)
        assert restore.wait(TIMEOUT_S) == 0
    assert_volume_content(cluster, expected)


def test_suspended_restore_does_not_complete_a_later_restore(cluster, tmp_path, suspending_image):
    volume = Volume(cluster, "db", 32 * MIB)
    command = "volume restore db {} --host host0 --overwrite"
    with start_command(cluster, command.format(suspending_image)) as first_restore:
        wait_until_suspended(first_restore)
        volume.run("detach")
        volume.run("limit", "--bandwidth 1MiB")
        second_image = create_raw_image(tmp_path / "second.raw", 64 * MIB)
        with start_command(cluster, command.format(second_image)) as second_restore:
            volume.wait_for_status(lambda status: status["size_bytes"] == 64 * MIB, "the resize")
            second_restore.terminate()
            assert second_restore.wait(TIMEOUT_S) == 1
        first_restore.send_signal(signal.SIGCONT)
        assert first_restore.wait(TIMEOUT_S) == 1
    assert volume.get_status()["is_importing"]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_suspended_import_keeps_the_result_of_a_later_restore(cluster, tmp_path, suspending_image,
                                                              is_interrupted):
    """The cleanup of a failed import must not delete a volume that is complete."""
    with start_command(cluster, f"volume import db {suspending_image} --host host0") as process:
        wait_until_suspended(process)
        cluster.run("volume detach db")
        second_image = create_raw_image(tmp_path / "second.raw")
        cluster.run(f"volume restore db {second_image} --host host0 --overwrite")
        if is_interrupted:
            process.terminate()
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_S) == 1
    handle = connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"])
    is_equal = handle.pread(MIB, 0) == second_image.read_bytes()
    assert is_equal


@pytest.mark.cluster(nodes=3, copy_rate="1MiB")
def test_repeated_signals_do_not_prevent_the_cleanup(cluster, tmp_path):
    """A closed terminal delivers SIGHUP twice, and timeout(1) does so with any signal."""
    create_filled_guest(cluster, 64 * MIB)
    for signal_number in (signal.SIGHUP, signal.SIGTERM, signal.SIGINT):
        with start_command(cluster, f"volume export db {tmp_path}/db.raw") as export:
            wait_for_partial_images(tmp_path, 1)
            while export.poll() is None:
                export.send_signal(signal_number)
                time.sleep(0.001)
        assert (export.returncode, os.listdir(tmp_path)) == (1, [])


@pytest.mark.cluster(nodes=3)
def test_import_succeeds_if_the_caller_ignores_sigchld(cluster, tmp_path):
    subprocess.run(["env", "--ignore-signal=CHLD", BUILD_DIRECTORY / "remora", "volume", "import",
                    "db", create_raw_image(tmp_path / "db.raw"), "--host", "host0",
                    "--cluster", cluster.directory], check=True, timeout=TIMEOUT_S)


@pytest.mark.cluster(nodes=3)
def test_export_beyond_the_file_size_limit_leaves_no_file(cluster, tmp_path):
    create_filled_guest(cluster, 4 * MIB)
    for name in ("db.raw", "db.qcow2"):
        export = subprocess.run(["prlimit", f"--fsize={MIB}", BUILD_DIRECTORY / "remora", "volume",
                                 "export", "db", tmp_path / name, "--cluster", cluster.directory],
                                capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (export.returncode, os.listdir(tmp_path)) == (1, [])
        assert "File too large" in export.stderr


@pytest.mark.cluster(nodes=3, copy_rate="1MiB")
def test_export_under_nohup_ignores_sighup(cluster, tmp_path):
    create_filled_guest(cluster, 8 * MIB)
    with subprocess.Popen(["nohup", BUILD_DIRECTORY / "remora", "volume", "export", "db",
                           tmp_path / "db.raw", "--cluster", cluster.directory],
                          stdout=subprocess.DEVNULL) as export:
        wait_for_partial_images(tmp_path, 1)
        export.send_signal(signal.SIGHUP)
        assert export.wait(TIMEOUT_S) == 0


@pytest.mark.cluster(nodes=3, copy_rate="1MiB")
@pytest.mark.parametrize("may_overwrite", [False, True])
def test_export_publishes_all_images_or_none(cluster, tmp_path, may_overwrite):
    for name in "ab":
        create_filled_guest(cluster, 6 * MIB, name)
    first_path, second_path = tmp_path / "a.raw", tmp_path / "b.raw"
    command = f"volume export a {first_path} b {second_path}"
    if may_overwrite:
        first_path.write_bytes(b"previous")
        command += " --overwrite"
    with start_command(cluster, command) as export:
        wait_for_partial_images(tmp_path, 2)
        second_path.mkdir()
        assert export.wait(TIMEOUT_S) == 1
    second_path.rmdir()
    contents = {path: path.read_bytes()[:16] for path in tmp_path.iterdir()}
    assert contents == ({first_path: b"previous"} if may_overwrite else {})


@pytest.mark.cluster(nodes=3, copy_rate="1MiB")
def test_export_times_out_without_the_placement_service(cluster, tmp_path, capfd):
    """The progress timeout is 60 s."""
    create_filled_guest(cluster, 12 * MIB)
    with start_command(cluster, f"volume export db {tmp_path}/db.raw") as export:
        wait_for_partial_images(tmp_path, 1)
        cluster.kill("placement")
        assert export.wait(120) == 1
    assert "the export made no progress for 60 s" in capfd.readouterr().err
    assert os.listdir(tmp_path) == []


@pytest.mark.cluster(nodes=3)
def test_transfer_attaches_nothing_without_a_quorum_for_the_detach(cluster, tmp_path):
    volume = create_filled_guest(cluster, MIB).volume
    volume.run("detach")
    cluster.kill("host1")
    wait_until(lambda: not cluster.get_host("host1")["is_up"], description="host1 to be down")
    path = create_raw_image(tmp_path / "db.raw", 4096)
    for verb in ("export", "restore"):
        with pytest.raises(CommandError, match="needs 3 hosts with a working store, found 2"):
            volume.run(verb, f"{path} --host host0 --overwrite")
        status = volume.get_status()
        assert (status["owner"], status["is_importing"], path.stat().st_size) == (None, False, 4096)
    volume.run("export", f"{path} --overwrite")
    cluster.restart("host1")
    assert path.stat().st_size == MIB
    assert_volume_content(cluster, path.read_bytes())


def test_export_whose_detach_fails_keeps_the_previous_file(cluster, suspending_target, capfd):
    Volume(cluster, "db", MIB)
    command = f"volume export db {suspending_target} --host host0 --overwrite"
    with start_command(cluster, command) as export:
        wait_until_suspended(export)
        cluster.kill("host0")
        export.send_signal(signal.SIGCONT)
        assert export.wait(2 * TIMEOUT_S) == 1
    assert "is still attached" in capfd.readouterr().err
    assert suspending_target.stat().st_size == 16


def test_failed_restore_reports_its_remaining_attachment(cluster, verifying_image, capfd):
    Volume(cluster, "db", MIB)
    command = f"volume restore db {verifying_image} --host host0 --overwrite"
    with start_command(cluster, command) as restore:
        wait_until_suspended(restore)
        cluster.kill("host0")
        restore.send_signal(signal.SIGCONT)
        assert restore.wait(2 * TIMEOUT_S) == 1
    assert "volume db may still be attached" in capfd.readouterr().err
