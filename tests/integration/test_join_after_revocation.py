import os
import re

import pytest

from tests.integration.test_revocation import restart_etcd
from tests.support.cluster import CommandError
from tests.support.deployment import create_deployment, start_cluster


@pytest.fixture
def deployment():
    with create_deployment() as result:
        start_cluster(result)
        yield result


def test_join_etcd_refuses_credentials_that_precede_a_revocation(deployment):
    deployment.issue("host host3")
    earlier_credentials = deployment.issue("etcd")
    deployment.administrator.run("cluster revoke host3 --force")
    deployment.install_credentials("etcd0")
    config_path = deployment.directory / "etcd0/etc/etcd.env"
    address = re.search(r"ETCD_ADVERTISE_CLIENT_URLS='?https://([\d.:]+)",
                        config_path.read_text())[1]
    config_path.unlink()
    options = f"--address {address} --data-directory {deployment.directory / 'etcd0/data'}"
    deployment.kill("etcd0")
    with pytest.raises(CommandError, match="lacks a revocation"):
        deployment.join("etcd0", "etcd", earlier_credentials, options)
    deployment.add_etcd_member("etcd0", address)


@pytest.mark.skipif(os.geteuid() != 0, reason="two daemons on one machine need two users")
def test_join_refuses_credentials_that_precede_a_rotation(deployment):
    earlier_credentials = deployment.issue("host host3")
    deployment.administrator.run("cluster rotate-authority prepare")
    deployment.install_credentials()
    restart_etcd(deployment)
    for name in ("placement0", "host0", "host1", "host2"):
        deployment.kill(name)  # A daemon that has not reloaded ca.crt yet would prevent the switch.
    deployment.administrator.run("cluster rotate-authority switch --force")
    deployment.install_credentials("placement0")
    authority_path = deployment.get_machine("placement0").directory / "certificates/ca.crt"
    authorities = authority_path.read_text()
    options = deployment.get_host_options("host3")
    with pytest.raises(CommandError, match="placement.crt was not issued by an authority in"):
        deployment.join("placement0", "host", earlier_credentials, options, user="nobody")
    assert authority_path.read_text() == authorities
    deployment.join("placement0", "host", deployment.issue("host host3"), options, user="nobody")


def test_install_refuses_an_export_that_trusts_the_retired_authority(deployment):
    for name in ("placement0", "host0", "host1", "host2"):
        deployment.kill(name)  # A daemon that has not reloaded ca.crt yet would prevent a step.
    for step in ("prepare", "switch --force"):
        deployment.administrator.run(f"cluster rotate-authority {step}")
        deployment.install_credentials()
        restart_etcd(deployment)
    earlier_credentials = deployment.export("host0")
    deployment.administrator.run("cluster rotate-authority finish --force")
    deployment.install_credentials()
    machine = deployment.get_machine("host0")
    authority_path = machine.directory / "certificates/ca.crt"
    authorities = authority_path.read_text()
    with pytest.raises(CommandError, match="an authority that a rotation has removed"):
        machine.run(f"cluster install {earlier_credentials}")
    assert authority_path.read_text() == authorities
    deployment.administrator.run("cluster rotate-authority prepare")
    deployment.install_credentials("host0")
