import re

import pytest

from tests.support.cluster import CommandError
from tests.support.deployment import create_deployment, start_cluster


@pytest.fixture
def deployment():
    with create_deployment() as result:
        start_cluster(result)
        yield result


def test_join_etcd_refuses_credentials_that_precede_a_revocation(deployment):
    """A7."""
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
