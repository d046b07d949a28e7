"""Set-up without `dev up`, and the renewal of certificates."""

import http.client
import re
import shutil
import ssl
import stat
import subprocess
import time
import tomllib
from datetime import datetime

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.etcd import run_etcdctl
from tests.support.guest import create_filled_guest, run_load
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S


@pytest.fixture
def deployment():
    with create_deployment() as new_deployment:
        yield new_deployment


def read_served_certificate(deployment, host):
    config = tomllib.loads((deployment.get_machine(host).directory / "node.toml").read_text())
    ip, port = config["listen_address"].split(":")
    return ssl.get_server_certificate((ip, int(port)), timeout=TIMEOUT_S)


@pytest.mark.sanitized
def test_cluster_grows_under_load_and_survives_the_loss_of_a_metadata_machine(deployment):
    start_cluster(deployment, etcd_count=3, placement_count=2)
    volume = Volume(deployment.administrator, "db", 8 * MIB)
    with run_load(volume.attach("host0")) as load:
        deployment.add_host("host3")
        assert deployment.administrator.get_host("host3")["domain"] == "rack-host3"
        deployment.kill("etcd0")
        deployment.kill("placement0")
        deployment.wait_until_up("host3")
        # Without its key, a host's client can only use the socket.
        hypervisor = deployment.get_machine("host3")
        (hypervisor.directory / "certificates/host3.hypervisor.key").unlink()
        volume.prepare_migration("host3")
        load.send_command("pause")
        load.resume_on(hypervisor.run("volume migrate db --to host3")["nbd_uri"])
        load.wait_for_writes()
    volume.wait_until_converged()
    with pytest.raises(CommandError, match='"host3.hypervisor" has role hypervisor'):
        hypervisor.run("volume create other --size 1GiB")

    reader = Cluster(deployment.issue("client alice --role read-only"))
    assert reader.run("volume show db")["owner"] == "host3"
    assert reader.run("status")["max_overcommit"] == 1
    with pytest.raises(CommandError, match='"alice" has role read-only'):
        reader.run("volume detach db")


def test_renewal_reaches_every_new_connection_without_a_restart(deployment):
    start_cluster(deployment)
    volume = Volume(deployment.administrator, "db", 8 * MIB)
    path = deployment.get_machine("host0").directory / "certificates/host0.crt"
    original = path.read_text()
    with run_load(volume.attach("host0")) as load:
        path.write_text(original[:100])
        assert read_served_certificate(deployment, "host0") == original
        path.write_text(original)
        deployment.administrator.run("cluster renew")
        deployment.install_credentials()
        assert read_served_certificate(deployment, "host0") == path.read_text() != original
        # host0 must now connect to each of its peers again.
        for name in ("etcd0", "placement0", "host1"):
            deployment.kill(name)
            deployment.start(name)
        deployment.wait_until_up("host1")
        load.wait_for_writes()
    volume.wait_until_converged()


def test_renewal_and_reissue_create_new_keys_and_keep_the_validity(deployment):
    administrator = deployment.administrator
    administrator.run(f"cluster init --etcd {deployment.reserve_address()} "
                      f"--placement {deployment.reserve_address()}")
    directories = [deployment.issue("client alice --role administrator --days 1"),
                   deployment.issue("client alice --role administrator")]
    administrator.run("cluster renew")
    directories.append(deployment.export("alice"))
    assert len({(path / "certificates/alice.key").read_text() for path in directories}) == 3
    for path in directories:
        expiry = Cluster(path).run("cluster certificates")["certificates"][0]["expires"]
        assert 23 < (datetime.fromisoformat(expiry).timestamp() - time.time()) / 3600 <= 24
    assert administrator.run("cluster certificates")["certificates"][1]["superseded_count"] == 2


def test_expired_certificate_is_refused_with_its_cause(deployment):
    start_cluster(deployment)
    deployment.administrator.run("cluster renew administrator host0 --days 0.00001")
    credentials = deployment.export("host0")
    time.sleep(2)
    with pytest.raises(CommandError, match="host0.crt has expired"):
        deployment.get_machine("host0").run(f"cluster install {credentials}")
    shutil.copytree(credentials, deployment.get_machine("host0").directory, dirs_exist_ok=True)
    with pytest.raises(CommandError, match="administrator.crt has expired.*cluster renew"):
        deployment.administrator.run("host list")
    assert re.search(r"host0 .*\(expired\)",
                     deployment.get_machine("host0").run_as_text("cluster certificates"))
    deployment.kill("host0")
    result = subprocess.run([BUILD_DIRECTORY / "remora", "node", "--config",
                             deployment.get_machine("host0").directory / "node.toml"],
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1 and "host0.crt has expired" in result.stderr

    deployment.administrator.run("cluster renew --days 1")
    deployment.install_credentials()
    deployment.start("host0")
    deployment.wait_until_up("host0")
    create_filled_guest(deployment.administrator, MIB).check_content()


def test_cluster_keeps_its_volumes_under_a_new_authority(deployment):
    start_cluster(deployment)
    guest = create_filled_guest(deployment.administrator, MIB)
    config = tomllib.loads((deployment.administrator.directory / "cluster.toml").read_text())
    (etcd,), (placement,) = config["etcd_endpoints"], config["placement_endpoints"]
    hosts = ["host0", "host1", "host2"]
    for name in ("etcd0", "placement0", *hosts):
        deployment.kill(name)
        shutil.rmtree(deployment.get_machine(name).directory)
    shutil.rmtree(deployment.administrator.directory)

    deployment.administrator.run(f"cluster init --etcd {etcd} --placement {placement}")
    deployment.add_etcd_member("etcd0", etcd)
    deployment.add_placement("placement0", placement)
    for host in hosts:
        deployment.add_host(host)
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()


def test_only_members_can_use_the_peer_port_of_etcd(deployment):
    address, placement = deployment.reserve_address(), deployment.reserve_address()
    deployment.administrator.run(f"cluster init --etcd {address} --placement {placement}")
    deployment.add_etcd_member("etcd0", address)
    deployment.issue("host host0")
    certificates = deployment.administrator.directory / "certificates"

    def request_version(name):
        context = ssl.create_default_context(cafile=certificates / "ca.crt")
        context.load_cert_chain(certificates / f"{name}.crt", certificates / f"{name}.key")
        ip, port = address.split(":")
        connection = http.client.HTTPSConnection(ip, int(port) + 1, context=context)
        connection.request("GET", "/version")
        return connection.getresponse().status

    assert request_version("etcd") == 200
    with pytest.raises(OSError):
        request_version("host0")


def test_machine_gets_only_its_own_keys(deployment):
    start_cluster(deployment)
    machine = deployment.get_machine("host0").directory
    modes = {str(path.relative_to(machine)): stat.S_IMODE(path.stat().st_mode)
             for path in machine.glob("**/*")}
    assert modes == {
        "client.toml": 0o644, "node.toml": 0o644, "certificates": 0o755,
        "certificates/ca.crt": 0o644, "certificates/host0.crt": 0o644,
        "certificates/host0.key": 0o600, "certificates/host0.hypervisor.crt": 0o644,
        "certificates/host0.hypervisor.key": 0o600}
    assert stat.S_IMODE((machine.parent / "data").stat().st_mode) == 0o700


def test_check_finds_mistakes_beside_a_running_daemon(deployment):
    start_cluster(deployment)
    placement = deployment.get_machine("placement0")
    placement.run(f"placement --check --config {placement.directory}/placement.toml")
    machine = deployment.get_machine("host0")
    path = machine.directory / "node.toml"
    machine.run(f"node --check --config {path}")
    original = path.read_text()
    for old, new, cause in [("thin =", "thinn =", r"node.toml:\d+: unknown key 'thinn'"),
                            ('"host0"', '"host9"', "names 'host0' .*, expected 'host9'"),
                            ("host0.key", "host0.hypervisor.key", "mismatch"),
                            ("client.toml", "../../administrator/client.toml", "the key socket")]:
        path.write_text(original.replace(old, new))
        with pytest.raises(CommandError, match=cause):
            machine.run(f"node --check --config {path}")


def test_new_etcd_gets_the_users_of_all_hosts(deployment):
    address, placement = deployment.reserve_address(), deployment.reserve_address()
    deployment.administrator.run(f"cluster init --etcd {address} --placement {placement}")
    deployment.add_etcd_member("etcd0", address)
    deployment.issue("host host0")
    deployment.kill("etcd0")
    shutil.rmtree(deployment.directory / "etcd0/data/member")
    deployment.start("etcd0")
    assert deployment.administrator.run("cluster grant-etcd-access")["hosts"] == ["host0"]
    certificates = deployment.administrator.directory / "certificates"
    for key, exit_code in [("hosts/host0", 0), ("hosts/host1", 1)]:
        assert run_etcdctl(address, certificates, "host0", f"put /remora/v1/{key} x"
                           ).returncode == exit_code


def create_host_credentials(deployment, etcd, placement):
    deployment.administrator.run(f"cluster init --etcd {etcd} --placement {placement}")
    deployment.add_etcd_member("etcd0", etcd)
    return deployment.issue("host host0")


def test_cluster_commands_refuse_bad_input_and_change_nothing(deployment):
    administrator = deployment.administrator
    etcd, placement = deployment.reserve_address(), deployment.reserve_address()
    for options, cause in [(f"--etcd {etcd} --placement {etcd}", "given twice"),
                           ("--etcd [::1]:2379 --placement [0::1]:2379", "given twice"),
                           (f"--etcd localhost:1 --placement {placement}", "expected IP:PORT"),
                           ("--etcd 127.0.0.1:2379 --placement 127.0.0.1:2380", "next port"),
                           (f"--etcd 127.0.0.1:65535 --placement {placement}", "next port"),
                           (f"--etcd {etcd} --placement 0.0.0.0:1", "other machines"),
                           (f"--etcd {etcd} --placement {placement} --etcd-ca /none", "/none")]:
        with pytest.raises(CommandError, match=cause):
            administrator.run(f"cluster init {options}")
    assert not administrator.directory.exists()
    credentials = create_host_credentials(deployment, etcd, placement)
    certificates = administrator.run("cluster certificates")

    output = f"--output {deployment.directory / 'output'}"
    for command, cause in [
            (f"cluster init --etcd {etcd} --placement {placement}", "not empty"),
            (f"cluster issue host root {output}", "reserved"),
            (f"cluster issue client etcd --role read-only {output}", "reserved"),
            (f"cluster issue host {'a' * 54} {output}", "at most 53"),
            (f"cluster issue host ../a {output}", "only letters"),
            (f"cluster issue client host0 --role read-only {output}", "with role host"),
            (f"cluster issue client a --role host {output}", "expected administrator"),
            (f"cluster issue host host1 --output {credentials}", "not empty"),
            ("cluster renew host0 host9", "no certificate named 'host9'"),
            (f"metadata backup {deployment.directory}/backup", "machine of the placement service"),
            (f"metadata recover --backup {deployment.directory}/none", "cannot access '.*/none'"),
            ("cluster revoke host0 host9", "no certificate named 'host9'"),
            ("cluster revoke", "expected the names"),
            ("cluster revoke host0 placement", "pass --superseded"),
            ("cluster revoke ca", "rotate-authority"),
            (f"cluster export ca {output}", "must stay"),
            (f"cluster install {credentials}", "holds a certificate authority"),
            ("cluster rotate-authority switch", "no rotation"),
            ("cluster renew --days 0", "number of days"),
            (f"join placement {credentials} --address {placement}", "certificate authority")]:
        with pytest.raises(CommandError, match=cause):
            administrator.run(command)
    assert administrator.run("cluster certificates") == certificates


def test_join_refuses_bad_input(deployment):
    etcd, placement = deployment.reserve_address(), deployment.reserve_address()
    credentials = create_host_credentials(deployment, etcd, placement)
    options = deployment.get_host_options("host0")
    for kind, bad_options, cause in [
            ("placement", f"--address {deployment.reserve_address()}", "expected one of"),
            ("placement", f"--address {placement}", "no credentials for placement"),
            ("host", re.sub(r"--address \S+", f"--address {etcd}", options), "already in use"),
            ("host", options.replace("256MiB --thin", "1000TiB"), "are free in"),
            ("host", options.replace("256MiB", "1MiB"), "below the minimum"),
            ("host", f"{options} --data-directory {deployment.directory}/host0/data/", "twice"),
            ("host", options.replace("/data ", f"/data,{deployment.directory} "), "repeat the"),
            ("host", options.replace("rack-host0", "''"), "--domain")]:
        with pytest.raises(CommandError, match=cause):
            deployment.join("host0", kind, credentials, bad_options)
    path = deployment.join("host0", "host", credentials, f"{options} --http-address 0.0.0.0:9400")
    assert tomllib.loads(path.read_text())["http_address"] == "0.0.0.0:9400"
    with pytest.raises(CommandError, match="node.toml exists"):
        deployment.join("host0", "host", credentials, options)
    with pytest.raises(CommandError, match="must not share its user"):
        deployment.join("host0", "placement", deployment.issue("placement"),
                        f"--address {placement}")
    with pytest.raises(CommandError, match="no credentials for 'placement'"):
        deployment.get_machine("host0").run(f"cluster install {deployment.export('placement')}")

    other = Cluster(deployment.directory / "other")
    other.run(f"cluster init --etcd {etcd} --placement {placement}")
    other.run(f"cluster issue etcd --output {deployment.directory / 'output'}")
    with pytest.raises(CommandError, match="belongs to remora cluster"):
        deployment.join("host0", "etcd", deployment.directory / "output", f"--address {etcd}")
