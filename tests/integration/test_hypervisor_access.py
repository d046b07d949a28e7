"""What the credentials that `join host` installs may do."""

import os

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import connect_nbd, create_filled_guest
from tests.support.waiting import wait_until

HOSTS = {"host0", "host1", "host2", "host3"}


@pytest.fixture
def deployment():
    with create_deployment() as new_deployment:
        start_cluster(new_deployment)
        new_deployment.add_host("host3")
        yield new_deployment


def assert_refused(client, cause, *commands):
    for command in commands:
        with pytest.raises(CommandError, match=f"role hypervisor.*{cause}"):
            client.run(f"volume {command}")


@pytest.mark.sanitized
def test_host_acts_only_on_volumes_that_it_holds_or_is_handed(deployment):
    guest = create_filled_guest(deployment.administrator, MIB)
    (name,) = HOSTS - set(guest.volume.get_status()["replica_hosts"])
    owner, other = deployment.get_machine("host0"), deployment.get_machine(name)
    assert_refused(other, "not handed to", "detach db", f"prepare-migration db --to {name}",
                   f"migrate db --to {name} --force", "abort-migration db")
    assert_refused(other, "to host 'host0'", "attach db --host host0")
    guest.write()

    owner.run("volume detach db")
    assert_refused(other, "not handed to", f"attach db --host {name}")
    assert_refused(owner, "", "delete db", "resize db --size 2MiB")
    owner.run("volume attach db --host host0")
    owner.run(f"volume prepare-migration db --to {name}")
    guest.connect(other.run(f"volume migrate db --to {name}")["nbd_uri"])
    owner.run(f"volume migrate db --to {name}")
    assert_refused(owner, "not handed to", "detach db", "migrate db --to host0")
    guest.check_content()


def test_hypervisor_fences_only_a_host_that_is_down(deployment):
    guest = create_filled_guest(deployment.administrator, MIB)
    name = guest.volume.get_remote_hosts()[0]
    (name_without_copy,) = HOSTS - set(guest.volume.get_status()["replica_hosts"])
    member = deployment.get_machine(name)
    for client in (member, Cluster(deployment.issue("client manager --role hypervisor"))):
        assert_refused(client, "which is up", "detach db --force",
                       f"attach db --host {name} --force")
    guest.write()

    deployment.kill("host0")
    wait_until(lambda: not member.get_host("host0")["is_up"])
    assert_refused(deployment.get_machine(name_without_copy), "not handed to", "detach db --force")
    guest.connect(member.run(f"volume attach db --host {name} --force")["nbd_uri"])
    guest.check_content()


def test_authorization_of_a_switchover_needs_no_etcd(deployment):
    guest = create_filled_guest(deployment.administrator, MIB)
    deployment.get_machine("host0").run("volume prepare-migration db --to host1")
    deployment.pause("etcd0")
    guest.connect(deployment.get_machine("host1").run("volume migrate db --to host1")["nbd_uri"])
    guest.write()


def test_host_imports_and_restores_without_an_administrator(deployment, tmp_path, monkeypatch):
    host, image = deployment.get_machine("host0"), tmp_path / "image.raw"
    image.write_bytes(os.urandom(MIB))
    assert_refused(host, "own host", f"import db {image} --host host1 --format raw",
                   "create db --size 1MiB --host host0")
    (tmp_path / "qemu-img").write_text(
        '#!/bin/sh\n[ $1 != convert ] && exec /usr/bin/qemu-img "$@"\n')
    (tmp_path / "qemu-img").chmod(0o755)
    with monkeypatch.context() as patch, pytest.raises(CommandError):
        patch.setenv("PATH", str(tmp_path))
        host.run(f"volume import db {image} --host host0 --format raw")
    assert "volume delete" in host.run_as_text("events")
    host.run(f"volume import db {image} --host host0 --format raw")
    host.run(f"volume restore db {image} --host host0 --overwrite")
    handle = connect_nbd(host.run("volume attach db --host host0")["nbd_uri"])
    assert handle.pread(MIB, 0) == image.read_bytes()
