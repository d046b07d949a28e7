"""The libvirt hook with a destination or a placement service of the previous release."""

import pytest

from tests.integration.test_libvirt_hook import BLOCK, Domain, get_hosts
from tests.integration.test_upgrade import COMPATIBLE_PROGRAM
from tests.support.cluster import MIB, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import connect_nbd
from tests.support.volume import Volume


def start_compatible_daemon(deployment, host):
    if not COMPATIBLE_PROGRAM:
        pytest.skip("the `upgrade` stage builds the release")
    deployment.kill(host)
    deployment.start(host, [COMPATIBLE_PROGRAM, "node", "--config",
                            deployment.get_machine(host).directory / "node.toml"])
    deployment.wait_until_up(host)


def test_domain_with_a_preparation_on_the_previous_release_starts_again():
    """W73"""
    with create_deployment() as deployment:
        start_cluster(deployment)
        start_compatible_daemon(deployment, "host1")
        volume = Volume(deployment.administrator, "data", MIB)
        domain = Domain(deployment, "host0", ["data"]).start()
        volume.run("prepare-migration", "--to host1")
        domain.stop()
        assert volume.get_status()["owner"] is None
        domain.start().write_all()


@pytest.fixture
def compatible_deployment():
    """Its placement service is of the previous release."""
    if not COMPATIBLE_PROGRAM:
        pytest.skip("the `upgrade` stage builds the release")
    with create_deployment() as deployment:
        start_cluster(deployment)
        deployment.kill("placement0")
        deployment.start("placement0", [
            COMPATIBLE_PROGRAM, "placement", "--config",
            deployment.get_machine("placement0").directory / "placement.toml"])
        deployment.administrator.wait_for_leader()
        for index in range(3):
            deployment.wait_until_up(f"host{index}")
        yield deployment


@pytest.mark.parametrize("outcome", ["success", "failure", "failure after a write"])
def test_hook_releases_volumes_under_the_previous_placement_service(compatible_deployment, outcome):
    """W75"""
    volumes = [Volume(compatible_deployment.administrator, name, MIB) for name in ("data", "log")]
    source = Domain(compatible_deployment, "host0").start()
    destination = Domain(compatible_deployment, "host1").receive_migration()
    volumes[0].run("migrate", "--to host1 --force")
    if outcome == "success":
        source.stop()
        assert get_hosts(volumes) == {("host1", None)}
        destination.run_hook("record")
    if outcome != "failure":
        destination.handles["data"].pwrite(BLOCK, 0)
    destination.stop()
    assert get_hosts(volumes) == {("host0" if outcome == "failure" else None, None)}


def test_refused_start_keeps_a_preparation_that_a_client_uses(compatible_deployment):
    """W98"""
    volume = Volume(compatible_deployment.administrator, "data", MIB)
    volume.attach("host0")
    handle = connect_nbd(volume.prepare_migration("host1"))
    with pytest.raises(CommandError, match="attached to host"):
        Domain(compatible_deployment, "host1", ["data"]).start()
    handle.pwrite(BLOCK, 0)
