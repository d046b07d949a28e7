"""The libvirt hook with a migration's destination of the previous release."""

import pytest

from tests.integration.test_libvirt_hook import Domain
from tests.integration.test_upgrade import COMPATIBLE_PROGRAM
from tests.support.cluster import MIB
from tests.support.deployment import create_deployment, start_cluster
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
