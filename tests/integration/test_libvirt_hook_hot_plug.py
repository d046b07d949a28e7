"""`remora domain add-volume` and `remove-volume` on a migration's destination, with mocks of virsh
and QEMU. tests/qemu/test_libvirt_hot_plug.py runs them under real libvirt daemons."""

import subprocess
import sys
from contextlib import contextmanager

import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import BLOCK, DOMAIN_UUID, Domain, get_hosts
from tests.integration.test_libvirt_hook_instances import QEMU_MOCK
from tests.support.cluster import BUILD_DIRECTORY, CommandError
from tests.support.guest import connect_nbd
from tests.support.waiting import TIMEOUT_S, wait_until

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


class HotPlugDomain(Domain):
    """Runs on host0."""

    def __init__(self, deployment, volume_names):
        super().__init__(deployment, "host0", volume_names)
        self._pid_directory = deployment.directory

    def run_hook(self, operation, *options):
        super().run_hook(operation, "--pid-directory", self._pid_directory, *options)

    @contextmanager
    def run_qemu(self):
        (self._pid_directory / "web.xml").write_text("<domstatus state='running'/>")
        command = [sys.executable, "-c", QEMU_MOCK, self._pid_directory / "web.pid",
                   "-uuid", str(DOMAIN_UUID), "-incoming"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
            qemu.stdout.readline()
            yield

    def plug_second_disk(self, name):
        disk = f"<disk><source><host socket='{self._sockets[name]}'/></source></disk>"
        self._xml = self._xml.replace("</devices>", disk + "</devices>")

    def unplug_disk(self, name):
        self.handles.pop(name).shutdown()
        self._xml = self._xml.replace(str(self._sockets.pop(name)), "/unplugged")

    def change_volume(self, command, name):
        (self._pid_directory / "dump.xml").write_text(self._xml)
        result = subprocess.run(
            [BUILD_DIRECTORY / "remora", "domain", command, "web", name, "--link-directory",
             self.link_directory, "--pid-directory", self._pid_directory, "--cluster",
             self._cluster_directory], capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0:
            raise CommandError(result.stderr)


@pytest.fixture(autouse=True)
def install_virsh_mock(deployment, monkeypatch):
    path = deployment.directory / "virsh"
    path.write_text(f'#!/bin/sh\n[ "$2" != dumpxml ] || cat {deployment.directory}/dump.xml\n')
    path.chmod(0o755)
    monkeypatch.setenv("PATH", str(deployment.directory), prepend=":")


def test_only_volume_admits_no_other_while_its_source_can_regain_it(deployment, volumes):
    source = Domain(deployment, "host1", ["data"]).start()
    destination = HotPlugDomain(deployment, ["data"]).receive_migration()
    volumes[0].run("migrate", "--to host0 --force")
    with destination.run_qemu():
        with pytest.raises(CommandError, match="has not confirmed its exit"):
            destination.change_volume("add-volume", "log")
        assert volumes[1].get_status()["owner"] is None
        destination.write_all()
        destination.change_volume("add-volume", "log")
        assert get_hosts(volumes) == {("host0", None)}
    source.disconnect()


def test_source_that_has_confirmed_its_exit_may_be_down(deployment, volumes):
    deployment.add_host("host3")
    source = Domain(deployment, "host3").start()
    destination = HotPlugDomain(deployment, ["data", "log"]).receive_migration()
    with destination.run_qemu():
        destination.run_hook("started")
        source.stop()
        wait_until(lambda: len(list(destination.link_directory.glob("*/excluded"))) == 2,
                   description="the background process to record the source's exit")
        deployment.kill("host3")
        destination.unplug_disk("log")
        destination.change_volume("remove-volume", "log")
        assert volumes[1].get_status()["owner"] is None
    destination.stop()
    assert get_hosts(volumes) == {(None, None)}


def test_removed_lists_of_the_previous_release_prove_the_exit_of_the_source(deployment, volumes):
    deployment.add_host("host3")
    source = Domain(deployment, "host3").start()
    destination = HotPlugDomain(deployment, ["data", "log"]).receive_migration()
    with destination.run_qemu():
        destination.run_hook("started")
        source.stop()
        wait_until(lambda: len(list(destination.link_directory.glob("*/excluded"))) == 2,
                   description="the background process to record the source's exit")
        for path in destination.link_directory.glob("*/excluded"):  # Version 0.5.0 writes none.
            path.unlink()
        deployment.kill("host3")
        destination.unplug_disk("log")
        destination.change_volume("remove-volume", "log")
        destination.change_volume("add-volume", "log")
        assert get_hosts(volumes) == {("host0", None)}


def test_forced_attach_ends_the_wait_for_the_source_of_the_only_volume(deployment, volumes):
    deployment.add_host("host3")
    source = Domain(deployment, "host3", ["data"]).start()
    destination = HotPlugDomain(deployment, ["data"]).receive_migration()
    volumes[0].run("migrate", "--to host0 --force")
    source.disconnect()
    deployment.kill("host3")
    with destination.run_qemu():
        with pytest.raises(CommandError, match="volume attach data --host host0 --force"):
            destination.change_volume("add-volume", "log")
        volumes[0].run("attach", "--host host0 --force")
        destination.change_volume("add-volume", "log")
        destination.write_all()


def test_domain_with_two_disks_on_one_volume_is_released_but_does_not_start(deployment, volumes):
    domain = HotPlugDomain(deployment, ["data", "log"]).start()
    domain.plug_second_disk("data")
    domain.stop()
    assert get_hosts(volumes) == {(None, None)}
    with pytest.raises(CommandError, match="two disks use volume data"):
        domain.start()


def test_remove_volume_fails_until_the_volume_is_detached(deployment, volumes):
    deployment.add_host("host3")
    domain = HotPlugDomain(deployment, ["data", "log"]).start()
    volumes[1].prepare_migration("host3")
    deployment.kill("host3")
    with domain.run_qemu():
        domain.unplug_disk("log")
        for _ in range(2):
            with pytest.raises(CommandError, match="host3, which does not answer"):
                domain.change_volume("remove-volume", "log")
        deployment.start("host3")
        deployment.wait_until_up("host3")
        domain.change_volume("remove-volume", "log")
        assert get_hosts(volumes[1:]) == {(None, None)}


def test_add_volume_refuses_the_volume_of_a_connected_client(deployment, volumes):
    domain = HotPlugDomain(deployment, ["data"]).start()
    handle = connect_nbd(volumes[1].attach("host0"))
    with domain.run_qemu(), pytest.raises(CommandError, match="in use by another client"):
        domain.change_volume("add-volume", "log")
    handle.pwrite(BLOCK, 0)
