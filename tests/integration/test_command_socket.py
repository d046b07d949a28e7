"""Commands that a daemon relays from a Unix socket."""

import os
import shutil
import socketserver
import stat
import subprocess
import threading

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import create_filled_guest
from tests.support.waiting import TIMEOUT_S


@pytest.fixture
def deployment():
    with create_deployment() as new_deployment:
        start_cluster(new_deployment)
        yield new_deployment


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
def test_dev_cluster_commands_need_no_certificate(cluster):
    for name in ("administrator", "hypervisor", "read-only"):
        (cluster.directory / "certificates" / f"{name}.key").unlink()
    guest = create_filled_guest(cluster, MIB)
    hypervisor = Cluster(cluster.directory / "clients/hypervisor")
    guest.connect(hypervisor.run("volume migrate db --to host1")["nbd_uri"])
    guest.check_content()
    with pytest.raises(CommandError, match="role read-only"):
        Cluster(cluster.directory / "clients/read-only").run("volume detach db")


def test_command_bypasses_a_paused_or_dead_daemon_and_never_runs_twice(deployment):
    deployment.add_host("host3")
    volume = create_filled_guest(deployment.administrator, MIB).volume
    hypervisor = deployment.get_machine("host3")
    volume.prepare_migration("host3")
    deployment.pause("host3")
    hypervisor.run("volume abort-migration db")
    assert volume.get_status()["migration_destination"] is None
    volume.migrate("host1")
    volume.migrate("host0")
    status = volume.get_status()
    deployment.resume("host3")
    deployment.wait_until_up("host3")
    assert hypervisor.run("volume show db")["owner"] == "host0"
    events = hypervisor.run("events --actor host3.hypervisor")["events"]
    assert len(events) == 1
    deployment.kill("host3")
    assert hypervisor.run("volume show db")["epoch"] == status["epoch"]


@pytest.mark.skipif(os.geteuid() != 0, reason="runs clients as other users")
def test_groups_of_setgid_directories_separate_commands_from_guests(deployment):
    group_ids = {"commands": 60001, "guests": 60002}
    runtime_directory = deployment.directory / "host0/run"
    deployment.kill("host0")
    for name, group_id in group_ids.items():
        os.chown(runtime_directory / name, 0, group_id)
        (runtime_directory / name).chmod(stat.S_ISGID | 0o750)
    for path in (deployment.directory, runtime_directory):
        path.chmod(0o755)
    deployment.start("host0")
    deployment.wait_until_up("host0")
    uri = create_filled_guest(deployment.administrator, MIB).uri
    program = shutil.copy(BUILD_DIRECTORY / "remora", deployment.directory)

    def run_in_group(name, *arguments):
        return subprocess.run(arguments, user="nobody", group=group_ids[name], extra_groups=[],
                              capture_output=True, text=True, timeout=TIMEOUT_S, cwd="/")

    show = [program, "volume", "show", "db", "--cluster", deployment.get_machine("host0").directory]
    assert run_in_group("commands", *show).returncode == 0
    assert "may not open the socket" in run_in_group("guests", *show).stderr
    read = ["qemu-io", "--format=raw", "--cmd=read 0 4k", uri]
    assert run_in_group("guests", *read).returncode == 0
    assert "Permission denied" in run_in_group("commands", *read).stderr


@pytest.mark.cluster(nodes=3)
def test_daemon_with_another_wire_format_is_named_with_the_remedy(cluster):
    class FormatOneHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(b"\x01" + self.request.recv(4096)[1:])

    cluster.stop()
    path = cluster.directory / "sockets/clients/administrator.sock"
    path.unlink(missing_ok=True)
    with socketserver.UnixStreamServer(str(path), FormatOneHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            with pytest.raises(CommandError, match="(?s)format_version=1.*remora-activate"):
                cluster.run("volume list")
        finally:
            server.shutdown()


def test_cli_links_no_library_that_only_the_daemons_need():
    """Each would lengthen a migration's pause; see journal/cli-start-up.md."""
    symbols = subprocess.check_output(["nm", BUILD_DIRECTORY / "remora"], text=True)
    assert "migrate_volume" in symbols
    assert [name for name in ("rocksdb", "blkid_", "httplib") if name in symbols] == []
