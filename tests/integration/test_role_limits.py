"""What a role, or a local user without a certificate, must not learn or do."""

import json
import os
import pwd
import shutil
import urllib.parse
import urllib.request

import pytest

from tests.integration.test_libvirt_hook import DOMAIN_UUID, Domain
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.deployment import create_deployment
from tests.support.guest import connect_nbd, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change the user")


@pytest.fixture
def deployment():
    with create_deployment() as result:
        etcd_address, placement_address, result.http_address = (
            result.reserve_address() for _ in range(3))
        result.administrator.run(
            f"cluster init --etcd {etcd_address} --placement {placement_address}")
        result.add_etcd_member("etcd0", etcd_address)
        result.add_placement("placement0", placement_address,
                             f"--http-address {result.http_address}")
        for index in range(3):
            result.add_host(f"host{index}")
        yield result


def test_volume_manager_changes_volumes_but_not_hosts(deployment, tmp_path):
    manager = Cluster(deployment.issue("client cinder --role volume-manager"))
    volume = Volume(manager, "db", MIB)
    connect_nbd(volume.attach("host0")).pwrite(b"x" * 512, 0)
    for command in ("resize db --size 2MiB", "limit db --iops 500", "label db a=b",
                    f"export db {tmp_path}/db.raw"):
        manager.run(f"volume {command}")
    assert (tmp_path / "db.raw").read_bytes()[:513] == b"x" * 512 + b"\0"
    volume.run("detach", "--host host1 --force")
    assert volume.get_status()["owner"] == "host0"
    volume.run("detach", "--host host0 --force")
    volume.run("delete")
    for command in ("host drain host0", "host maintenance host0", "host fence host0 --force",
                    "host remove host0 --keep-credentials", "copies pause"):
        with pytest.raises(CommandError, match="volume-manager|administrator"):
            manager.run(command)
    assert manager.run("status")["hosts"] == []
    Volume(deployment.administrator, "logs", MIB).attach("host0")
    with pytest.raises(CommandError, match="role hypervisor"):
        deployment.get_machine("host0").run("volume label logs a=b")


def test_domain_uuid_is_hidden_from_http_and_read_only_clients(deployment):
    """The UUID is the permission to take the domain's volumes."""
    Volume(deployment.administrator, "db", MIB)
    Domain(deployment, "host0", ["db"]).start()
    for client in (deployment.administrator, deployment.get_machine("host0")):
        assert client.run("volume show db")["vm"]["uuid"] == str(DOMAIN_UUID)
    query = urllib.parse.quote(json.dumps({"name": "db"}))
    with urllib.request.urlopen(f"http://{deployment.http_address}/api/volume?request={query}",
                                timeout=TIMEOUT_S) as response:
        assert json.load(response)["vm"] == {"name": "web", "uuid": ""}
    reader = Cluster(deployment.issue("client alice --role read-only"))
    for client in (reader, deployment.get_machine("host1")):
        assert client.run("volume show db")["vm"] == {"name": "web", "uuid": ""}


def test_former_owner_aborts_only_once_the_destination_has_no_client(deployment):
    """A switchover stays abortable until the destination writes."""
    guest = create_filled_guest(deployment.administrator, MIB)
    source = deployment.get_machine("host0")
    destination = connect_nbd(guest.volume.migrate("host1"))
    with pytest.raises(CommandError, match="role hypervisor.*a client is connected"):
        source.run("volume abort-migration db")
    destination.pread(4096, 0)
    destination.shutdown()
    source.run("volume abort-migration db")
    assert guest.volume.get_status()["owner"] == "host0"


def test_former_owner_cannot_abort_the_migrations_of_a_domain_that_left(deployment):
    """Neither the completed migration, nor a later one between other hosts."""
    volume = Volume(deployment.administrator, "db", MIB)
    source = Domain(deployment, "host0", ["db"]).start()
    destination = Domain(deployment, "host1", ["db"]).receive_migration()
    source.stop()
    volume.wait_for_status(lambda status: status["owner"] == "host1", "the switchover")
    destination.disconnect()  # As during a restart of the daemon.
    with pytest.raises(CommandError, match="role hypervisor"):
        deployment.get_machine("host0").run("volume abort-migration db")
    volume.prepare_migration("host2")
    with pytest.raises(CommandError, match="role hypervisor"):
        deployment.get_machine("host0").run("volume abort-migration db")
    status = volume.get_status()
    assert (status["owner"], status["migration_destination"]) == ("host1", "host2")


def test_fence_and_patch_need_the_administrator_role(deployment, tmp_path):
    """Both are refused before their first effect."""
    deployment.add_host("host3")
    guest = create_filled_guest(deployment.administrator, MIB)
    with pytest.raises(CommandError, match="role hypervisor"):
        deployment.get_machine("host0").run("host fence host0 --force")
    reader = Cluster(deployment.issue("client alice --role read-only"))
    with pytest.raises(CommandError, match="role read-only"):
        reader.run(f"host patch host0 --hook true>{tmp_path / 'hook-output'}")
    assert not (tmp_path / "hook-output").exists()
    reader.run("host patch host0 --dry-run")
    guest.write()


@requires_root
def test_hook_drops_root_with_an_invalid_configuration(deployment):
    """The owner of the hook's files shows its user."""
    directory = deployment.get_machine("host0").directory
    for path in (deployment.directory, directory.parent):
        path.chmod(0o755)
    key_path = directory / "certificates/host0.hypervisor.key"
    shutil.chown(key_path, "nobody")
    with (directory / "client.toml").open("a") as file:
        file.write("unknown_key = 1\n")
    domain = Domain(deployment, "host0", ["db"])
    for has_key in (True, False):
        if not has_key:
            key_path.unlink()
        domain.run_hook("migrate")
        assert {path.stat().st_uid for path in domain.link_directory.iterdir()} == {
            pwd.getpwnam("nobody").pw_uid}
