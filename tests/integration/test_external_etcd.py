"""A cluster on an etcd that has its own authority, administrator and other users."""

import shutil
import subprocess

import pytest

from tests.integration.test_revocation import connect_to_etcd, is_connection_served
from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError
from tests.support.deployment import create_deployment
from tests.support.etcd import run_etcdctl
from tests.support.guest import create_filled_guest, run_tool
from tests.support.waiting import wait_until

HOSTS = ["host0", "host1", "host2"]


class ExternalEtcd:
    def __init__(self, deployment):
        self.deployment = deployment
        self.address = deployment.reserve_address()
        self.certificates = deployment.directory / "etcd-certificates"
        self.certificates.mkdir()
        self._run_openssl("ca")
        for user in ("root", "tenant"):
            self.issue(user)
        self.issue("server", "-addext", "subjectAltName=IP:127.0.0.1")

    def issue(self, user, *options):
        """Returns the options that select the new certificate."""
        path = self.certificates / user
        self._run_openssl(user, "-CA", self.certificates / "ca.crt", "-CAkey",
                          self.certificates / "ca.key", *options)
        return f"--etcd-certificate {path}.crt --etcd-key {path}.key"

    def start(self, *trusted_paths, options=(), launcher=()):
        trusted_path = self.certificates / "trusted.pem"
        trusted_path.write_text("".join(
            path.read_text() for path in (self.certificates / "ca.crt", *trusted_paths)))
        peer_url = f"http://{self.deployment.reserve_address()}"
        self.deployment.start("etcd", [
            *launcher,
            "etcd", f"--data-dir={self.deployment.directory / 'etcd'}", "--client-cert-auth",
            f"--listen-client-urls=https://{self.address}", f"--listen-peer-urls={peer_url}",
            f"--advertise-client-urls=https://{self.address}", f"--trusted-ca-file={trusted_path}",
            f"--cert-file={self.certificates}/server.crt", "--enable-grpc-gateway=false",
            f"--key-file={self.certificates}/server.key", *options])
        self._wait_until_ready()

    def restart(self):
        self.deployment.restart("etcd")
        self._wait_until_ready()

    def _wait_until_ready(self):
        wait_until(lambda: self.run("tenant", "put /tenant/key value").returncode == 0)

    def enable_authentication(self):
        for command in ("user add root --no-password", "role add root", "user grant-role root root",
                        "user add tenant --no-password", "role add tenant",
                        "role grant-permission tenant --prefix readwrite /tenant/",
                        "user grant-role tenant tenant", "auth enable"):
            assert self.run("root", command).returncode == 0

    def run(self, user, command):
        return run_etcdctl(self.address, self.certificates, user, command)

    def initialize(self, administrator, options=""):
        """Returns the placement service's address."""
        address = self.deployment.reserve_address()
        administrator.run(f"cluster init --placement {address} --etcd {self.address} "
                          f"--etcd-ca {self.certificates}/ca.crt {options}")
        return address

    def _run_openssl(self, name, *options):
        run_tool("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                 "-noenc", "-subj", f"/CN={name}", "-out", self.certificates / f"{name}.crt",
                 "-keyout", self.certificates / f"{name}.key", *options)


@pytest.fixture
def etcd():
    with create_deployment() as deployment:
        yield ExternalEtcd(deployment)


def test_etcd_without_authentication_keeps_serving_its_other_users(etcd):
    deployment = etcd.deployment
    address = etcd.initialize(deployment.administrator)
    etcd.start(deployment.administrator.directory / "certificates/ca.crt")
    deployment.add_placement("placement", address)
    for host in HOSTS:
        deployment.add_host(host)
    create_filled_guest(deployment.administrator, MIB).check_content()
    assert etcd.run("tenant", "get --print-value-only /tenant/key").stdout == "value\n"
    assert etcd.run("root", "user list").stdout.split() == [*HOSTS, "placement"]


def test_etcd_with_authentication_confines_remora_to_its_keys(etcd):
    deployment = etcd.deployment
    root_options = etcd.issue("root")
    address = etcd.initialize(deployment.administrator, root_options)
    etcd.start()
    etcd.enable_authentication()
    deployment.add_placement("placement", address, etcd.issue("placement"))
    for host in HOSTS:
        deployment.add_host(host, etcd.issue(host))
    guest = create_filled_guest(deployment.administrator, MIB)
    guest.connect(guest.volume.migrate("host1"))
    guest.check_content()
    assert etcd.run("tenant", "get --print-value-only /tenant/key").stdout == "value\n"
    for user in ("placement", "host0"):
        assert "permission denied" in etcd.run(user, "get /tenant/key").stderr
    assert "root" not in (deployment.issue("host host0") / "cluster.toml").read_text()

    with pytest.raises(CommandError, match='"tenant" that is not remora\'s'):
        deployment.issue("host tenant")
    assert "permission denied" in etcd.run("tenant", "get /remora/v1/leader").stderr
    with pytest.raises(CommandError, match="uses an existing etcd"):
        deployment.issue("etcd")
    other = Cluster(deployment.directory / "other")
    etcd.initialize(other, root_options)
    with pytest.raises(CommandError, match="can serve only one remora cluster"):
        other.run(f"cluster issue placement --output {deployment.directory / 'output'}")


def test_daemon_verifies_etcd_and_follows_a_change_of_its_own_certificate(etcd):
    deployment = etcd.deployment
    address = etcd.initialize(deployment.administrator, etcd.issue("root"))
    etcd.start()
    etcd.enable_authentication()
    deployment.add_placement("placement", address, etcd.issue("placement"))
    options = etcd.issue("host0")
    for suffix in ("crt", "key"):  # etcd does not trust the cluster's authority.
        shutil.copy(deployment.administrator.directory / f"certificates/placement.{suffix}",
                    etcd.certificates / f"host0.{suffix}")
    deployment.start_host("host0", options)
    wait_until(lambda: "etcd at" in deployment.read_log("host0"))
    etcd.issue("host0")
    deployment.wait_until_up("host0")

    # etcd reads its certificate for each connection.
    etcd.issue("server", "-addext", "subjectAltName=IP:127.0.0.2")
    result = subprocess.run([BUILD_DIRECTORY / "remora", "cluster", "grant-etcd-access",
                             "--cluster", deployment.administrator.directory], capture_output=True)
    assert result.returncode == 1 and b"Hostname Verification" in result.stderr


def test_rotation_waits_until_etcd_trusts_the_new_authority(etcd):
    administrator = etcd.deployment.administrator
    authority_path = administrator.directory / "certificates/ca.crt"
    address = etcd.initialize(administrator, etcd.issue("root"))
    etcd.start(authority_path)
    etcd.deployment.add_placement("placement", address)
    etcd.deployment.add_host("host0")
    administrator.run("cluster rotate-authority prepare")
    etcd.deployment.install_credentials("placement", "host0")
    with pytest.raises(CommandError, match="does not trust the new authority"):
        administrator.run("cluster rotate-authority switch")
    etcd.deployment.kill("etcd")
    etcd.start(authority_path)
    administrator.run("cluster rotate-authority switch")
    etcd.deployment.install_credentials("placement", "host0")
    etcd.deployment.reload_host("host0")
    administrator.run("cluster rotate-authority finish")


def test_revocation_is_complete_once_etcd_has_the_crl_and_has_restarted(etcd):
    administrator = etcd.deployment.administrator
    certificates = administrator.directory / "certificates"
    etcd.initialize(administrator)
    etcd.start(certificates / "ca.crt")
    etcd.deployment.issue("host host0")
    with pytest.raises(CommandError, match="incomplete.*--client-crl-file"):
        administrator.run("cluster revoke host0")
    etcd.deployment.kill("etcd")
    etcd.start(certificates / "ca.crt", options=[f"--client-crl-file={certificates}/etcd.crl"])
    with pytest.raises(CommandError, match="incomplete.*restart the members"):
        administrator.run("cluster revoke host0")
    etcd.restart()
    assert administrator.run("cluster revoke host0")["is_refused_by_etcd"]


def test_revocation_is_incomplete_after_an_overwrite_of_the_crl_without_a_restart(etcd):
    administrator = etcd.deployment.administrator
    certificates = administrator.directory / "certificates"
    etcd.initialize(administrator)
    etcd.start(certificates / "ca.crt")
    credentials = etcd.deployment.issue("host host0")
    administrator.run("cluster revoke --superseded --force")  # Creates the CRL.
    etcd.deployment.kill("etcd")
    etcd.start(certificates / "ca.crt", options=[f"--client-crl-file={certificates}/etcd.crl"])
    connection = connect_to_etcd(etcd.address, etcd.certificates / "ca.crt",
                                 credentials / "certificates/host0")
    assert is_connection_served(connection)
    for _ in range(2):
        with pytest.raises(CommandError, match="incomplete.*restart the members"):
            administrator.run("cluster revoke host0")
    assert is_connection_served(connection)
    etcd.restart()
    assert administrator.run("cluster revoke host0")["is_complete"]
    assert not is_connection_served(connection)


def test_revocation_does_not_take_a_step_of_the_clock_for_a_restart(etcd):
    """etcd derives its start time from `btime` in /proc/stat, which follows the wall clock."""
    administrator = etcd.deployment.administrator
    certificates = administrator.directory / "certificates"
    etcd.initialize(administrator)
    etcd.start(certificates / "ca.crt")
    etcd.deployment.issue("host host0")
    administrator.run("cluster revoke host0 --force")
    etcd.deployment.kill("etcd")
    stat_path = etcd.deployment.directory / "stat"
    stat_path.write_text("btime 1000000\n")
    etcd.start(certificates / "ca.crt", options=[f"--client-crl-file={certificates}/etcd.crl"],
               launcher=["unshare", "--map-root-user", "--mount", "sh", "-c",
                         'mount --bind "$0" /proc/stat && exec "$@"', str(stat_path)])
    for boot_time in (1000000, 1003600, 996400):
        stat_path.write_text(f"btime {boot_time}\n")
        with pytest.raises(CommandError, match="incomplete.*restart the members"):
            administrator.run("cluster revoke host0")
    etcd.restart()
    for _ in range(5):
        assert administrator.run("cluster revoke host0")["is_complete"]


def test_etcd_with_its_own_certificates_permits_rotation_but_confirms_no_revocation(etcd):
    administrator = etcd.deployment.administrator
    address = etcd.initialize(administrator, etcd.issue("root"))
    etcd.start()
    etcd.deployment.add_placement("placement", address, etcd.issue("placement"))
    etcd.deployment.add_host("host0", etcd.issue("host0"))
    for step in ("prepare", "switch", "finish"):
        administrator.run(f"cluster rotate-authority {step}")
        etcd.deployment.install_credentials("placement", "host0")
    with pytest.raises(CommandError, match="incomplete.*another authority"):
        administrator.run("cluster revoke host0")
