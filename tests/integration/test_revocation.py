"""The revocation of certificates, and the rotation of the authority."""

import http.client
import shutil
import ssl
import tomllib

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.etcd import run_etcdctl
from tests.support.guest import create_filled_guest, run_load, run_tool
from tests.support.volume import Volume
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until


@pytest.fixture
def deployment():
    with create_deployment() as new_deployment:
        start_cluster(new_deployment)
        yield new_deployment


def read_from_etcd(deployment, client, name, member_index=0):
    config = tomllib.loads((deployment.administrator.directory / "cluster.toml").read_text())
    return run_etcdctl(config["etcd_endpoints"][member_index], client.directory / "certificates",
                       name, "get /remora/v1/cluster")


def restart_etcd(deployment, member_index=0):
    deployment.restart(f"etcd{member_index}")
    wait_until(
        lambda: read_from_etcd(deployment, deployment.administrator, "administrator", member_index),
        lambda result: result.returncode == 0, "etcd")


def update_etcd(deployment, member_index=0):
    deployment.install_credentials(f"etcd{member_index}")
    restart_etcd(deployment, member_index)


def wait_until_refused(client, cause="certificate revoked"):
    def get_error():
        try:
            client.run("host list")
        except CommandError as error:
            return str(error)
    assert cause in wait_until(get_error, description="a refusal")


@pytest.mark.sanitized
def test_removed_host_loses_its_open_connections_and_its_etcd_user(deployment):
    deployment.add_host("host3")
    administrator, host = deployment.administrator, deployment.get_machine("host3")
    guest = create_filled_guest(administrator, MIB)
    assert host.run("volume show db")["owner"] == "host0"
    assert read_from_etcd(deployment, host, "host3").returncode == 0
    with pytest.raises(CommandError, match="cannot revoke.*--keep-credentials"):
        Cluster(deployment.issue("client alice --role administrator")).run("host remove host3")

    with pytest.raises(CommandError, match="the revocation is incomplete"):
        administrator.run("host remove host3")
    assert "permission denied" in read_from_etcd(deployment, host, "host3").stderr
    wait_until_refused(host)
    assert not [entry for entry in administrator.run("cluster renew")["certificates"]
                if "host3" in entry["name"]]
    with pytest.raises(CommandError, match="is revoked"):
        administrator.run("cluster renew host3")
    assert "host3" not in administrator.run("cluster grant-etcd-access")["hosts"]
    update_etcd(deployment)
    administrator.wait_for_leader()
    assert administrator.run("host remove host3")["is_refused_by_etcd"]
    guest.write()
    guest.check_content()


def test_name_of_a_revoked_host_is_reused_only_once_etcd_has_the_crl(deployment):
    previous = Cluster(deployment.issue("host host3"))
    assert not deployment.administrator.run("cluster revoke host3 --force")["is_refused_by_etcd"]
    with pytest.raises(CommandError, match="still accepts the revoked certificate"):
        deployment.issue("host host3")
    update_etcd(deployment)
    deployment.add_host("host3")
    assert "deadline exceeded" in read_from_etcd(deployment, previous, "host3").stderr
    # etcd does not even accept the connection of a client.
    assert "deadline exceeded" in read_from_etcd(
        deployment, deployment.get_machine("host3"), "host3.hypervisor").stderr


def test_revocation_outlasts_a_reissue_a_restart_and_the_loss_of_etcd(deployment):
    previous = Cluster(deployment.issue("client alice --role administrator"))
    previous.run("host list")
    deployment.administrator.run("cluster revoke alice")
    current = Cluster(deployment.issue("client alice --role administrator"))
    deployment.kill("etcd0")
    shutil.rmtree(deployment.directory / "etcd0/data/member")
    deployment.start("etcd0")
    deployment.administrator.run("cluster grant-etcd-access")
    wait_until(lambda: all("the metadata is frozen" in deployment.read_log(f"host{index}")
                           for index in range(3)))
    deployment.get_machine("placement0").run("metadata recover")
    deployment.restart("placement0")
    deployment.wait_until_up("host0")
    current.run("host list")
    with pytest.raises(CommandError, match="certificate revoked"):
        previous.run("host list")


def test_superseded_certificates_of_all_daemons_are_revoked_under_load(deployment):
    administrator = deployment.administrator
    client = Cluster(deployment.issue("client alice --role read-only"))
    volume = Volume(administrator, "db", 8 * MIB)
    with run_load(volume.attach("host0")) as load:
        administrator.run("cluster renew")
        deployment.install_credentials("etcd0", "host0", "host1")
        with pytest.raises(CommandError, match="would cut off 2 daemons"):
            administrator.run("cluster revoke --superseded")
        deployment.install_credentials()
        client.run("host list")
        with pytest.raises(CommandError, match="the revocation is incomplete"):
            administrator.run("cluster revoke --superseded")
        wait_until_refused(client)
        update_etcd(deployment)
        administrator.wait_for_leader()
        administrator.run("cluster revoke --superseded")
        client.run(f"cluster install {deployment.export('alice')}")
        client.run("host list")
        load.migrate(volume, "host1")
        load.wait_for_writes()
    volume.wait_until_converged()


def test_machine_is_replaced_as_devices_md_describes(deployment):
    administrator, machine = deployment.administrator, deployment.get_machine("host1")
    guest = create_filled_guest(administrator, MIB)
    old_address = tomllib.loads((machine.directory / "node.toml").read_text())["listen_address"]
    deployment.kill("host1")
    shutil.rmtree(machine.directory.parent)
    path = deployment.join("host1", "host", deployment.issue("host host1"),
                           deployment.get_host_options("host1"))
    path.write_text(f'replaced_address = "{old_address}"\n{path.read_text()}')
    deployment.start("host1")
    deployment.wait_until_up("host1")
    with pytest.raises(CommandError, match="the revocation is incomplete"):
        administrator.run("cluster revoke host1 --superseded")
    update_etcd(deployment)
    administrator.wait_for_leader()
    assert administrator.run("cluster revoke host1 --superseded")["is_complete"]
    guest.write()
    guest.volume.wait_until_converged()
    guest.check_content()


def test_authority_is_rotated_under_load(deployment):
    administrator = deployment.administrator
    client = Cluster(deployment.issue("client alice --role administrator"))
    volume = Volume(administrator, "db", 8 * MIB)
    with run_load(volume.attach("host0")) as load:
        for step, premature_step, cause in [("prepare", "switch", "cut off 4 daemons"),
                                            ("switch", "finish", "cut off 4 daemons"),
                                            ("finish", "finish", "no rotation")]:
            administrator.run(f"cluster rotate-authority {step}")
            with pytest.raises(CommandError, match=cause):
                administrator.run(f"cluster rotate-authority {premature_step}")
            for host in ("host0", "host1", "host2"):
                deployment.install_credentials(host)
                deployment.reload_host(host)
                load.wait_for_writes()
            deployment.install_credentials("etcd0", "placement0")
            if step == "prepare":
                with pytest.raises(CommandError, match="restart etcd's members: etcd"):
                    administrator.run("cluster rotate-authority switch")
            restart_etcd(deployment)
            deployment.restart("placement0")
            deployment.wait_until_up("host0")
        load.migrate(volume, "host1")
        load.wait_for_writes()
    volume.wait_until_converged()

    with pytest.raises(CommandError, match="skip a step"):
        client.run(f"cluster install {deployment.export('alice')}")
    shutil.copy(administrator.directory / "certificates/ca.crt", client.directory / "certificates")
    wait_until_refused(client, "unknown ca")
    client.run(f"cluster install {deployment.export('alice')} --force")
    client.run("host list")


def test_revocation_fails_until_every_etcd_member_refuses_the_certificate():
    """A member that is silent or stopped proves nothing."""
    with create_deployment() as deployment:
        start_cluster(deployment, etcd_count=3)
        administrator = deployment.administrator
        deployment.issue("host host3")
        for index in (0, 1):
            with pytest.raises(CommandError, match="incomplete: etcd at .* still accepts"):
                administrator.run("cluster revoke host3")
            update_etcd(deployment, index)
        for inject_fault, cause in [(deployment.pause, "did not answer"),
                                    (deployment.kill, "cannot connect")]:
            inject_fault("etcd2")
            with pytest.raises(CommandError, match=f"incomplete: .*{cause}"):
                administrator.run("cluster revoke host3")
        deployment.install_credentials("etcd2")
        deployment.start("etcd2")
        wait_until(lambda: administrator.run("cluster revoke host3 --force")["is_refused_by_etcd"])
        administrator.run("cluster revoke host3")


def connect_to_etcd(address, ca_path, credentials_prefix):
    context = ssl.create_default_context(cafile=ca_path)
    context.load_cert_chain(f"{credentials_prefix}.crt", f"{credentials_prefix}.key")
    connection = http.client.HTTPSConnection(address, context=context)
    connection.connect()
    connection.auto_open = False
    return connection


def is_connection_served(connection):
    try:
        connection.request("GET", "/version")
        return bool(connection.getresponse().read())
    except OSError:
        return False


def test_completed_revocation_has_closed_the_open_connections_to_etcd(deployment):
    """etcd reads its CRL only for a new connection."""
    certificates = deployment.issue("host host3") / "certificates"
    config = tomllib.loads((deployment.administrator.directory / "cluster.toml").read_text())
    connection = connect_to_etcd(config["etcd_endpoints"][0], certificates / "ca.crt",
                                 certificates / "host3")
    assert is_connection_served(connection)
    deployment.administrator.run("cluster revoke host3 --force")
    deployment.install_credentials("etcd0")
    with pytest.raises(CommandError, match="incomplete: .* restart its members"):
        deployment.administrator.run("cluster revoke host3")
    restart_etcd(deployment)
    deployment.administrator.run("cluster revoke host3")
    assert not is_connection_served(connection)


def test_revoked_key_is_not_installed(deployment):
    client = Cluster(deployment.issue("client alice --role read-only"))
    earlier_export = deployment.export("alice")
    deployment.administrator.run("cluster renew alice")
    deployment.administrator.run("cluster revoke alice --superseded --force")
    client.run(f"cluster install {deployment.export('alice')}")
    for option in ("", "--force"):
        with pytest.raises(CommandError, match="alice.crt is revoked"):
            client.run(f"cluster install {earlier_export} {option}")
    client.run("host list")


def test_earlier_export_does_not_undo_a_revocation_in_etcd(deployment):
    deployment.issue("host host3")
    earlier_export = deployment.export("etcd")
    deployment.administrator.run("cluster revoke host3 --force")
    deployment.install_credentials("etcd0")
    with pytest.raises(CommandError, match="lacks a revocation"):
        deployment.get_machine("etcd0").run(f"cluster install {earlier_export}")
    restart_etcd(deployment)
    assert deployment.administrator.run("cluster revoke host3")["is_refused_by_etcd"]


def test_revoked_certificate_of_etcd_is_refused(deployment):
    administrator = deployment.administrator
    administrator.run("cluster renew etcd")
    with pytest.raises(CommandError, match="still presents a superseded certificate"):
        administrator.run("cluster revoke etcd --superseded")
    administrator.run("cluster revoke etcd --superseded --force")
    with pytest.raises(CommandError, match="the peer's certificate is revoked"):
        administrator.run("cluster grant-etcd-access")
    deployment.install_credentials("host0")
    deployment.restart("host0")
    wait_until(lambda: "the peer's certificate is revoked" in deployment.read_log("host0"))

    update_etcd(deployment)
    deployment.wait_until_up("host0")
    administrator.run("cluster revoke etcd --superseded")
    deployment.wait_until_up("host0")


def revoke_running_placement_service(deployment):
    deployment.administrator.run("cluster renew placement")
    deployment.administrator.run("cluster revoke placement --superseded --force")


def test_commands_refuse_a_revoked_server_certificate(deployment):
    """Also after the installation of an export that precedes the revocation."""
    client = Cluster(deployment.issue("client alice --role read-only"))
    earlier_export = deployment.export("alice")
    revoke_running_placement_service(deployment)
    for directory in (deployment.export("alice"), earlier_export):
        client.run(f"cluster install {directory}")
    for caller in (deployment.administrator, client,
                   Cluster(deployment.issue("client bob --role read-only"))):
        with pytest.raises(CommandError, match="the peer's certificate.* revoked"):
            caller.run("volume list")


def test_client_without_an_update_refuses_a_revoked_server_certificate(deployment):
    client = Cluster(deployment.issue("client alice --role read-only"))
    revoke_running_placement_service(deployment)
    with expect_bug("N47", pytest.fail.Exception):
        with pytest.raises(CommandError, match="the peer's certificate.* revoked"):
            client.run("volume list")


def test_revoked_server_executes_no_command_of_a_client_without_an_update(deployment):
    """The client still accepts the server, but etcd and the hosts do not."""
    client = Cluster(deployment.issue("client alice --role administrator"))
    revoke_running_placement_service(deployment)
    update_etcd(deployment)
    with pytest.raises(CommandError):
        client.run("volume create db --size 1MiB")
    deployment.install_credentials("placement0")
    deployment.restart("placement0")
    deployment.wait_until_up("host0")
    assert client.run("volume list")["volumes"] == []


def test_revocation_is_incomplete_while_a_daemon_has_not_loaded_it(network_namespace, deployment):
    """The host accepts the key for as long as it is cut off from etcd."""
    administrator = deployment.administrator
    deployment.issue("client alice --role administrator")
    group_id = 61000
    deployment.restart("host0", group_id)
    deployment.wait_until_up("host0")
    config = tomllib.loads((administrator.directory / "cluster.toml").read_text())
    port = config["etcd_endpoints"][0].split(":")[1]
    run_tool("nft", "add table inet watch; "
             "add chain inet watch output { type filter hook output priority 0; }; "
             f"add rule inet watch output meta skgid {group_id} tcp dport {port} drop")
    restart_etcd(deployment)  # Ends the watch, whose events would still arrive.
    administrator.wait_for_leader()
    with pytest.raises(CommandError, match="incomplete: etcd has not delivered it to .*host0"):
        administrator.run("cluster revoke alice")
    run_tool("nft", "delete table inet watch")
    wait_until(lambda: administrator.run("cluster revoke alice --force")["is_complete"])


def test_unreachable_running_host_prevents_revocation_and_rotation(network_namespace, deployment):
    """Only a host that the placement service cannot reach either is skipped."""
    administrator = deployment.administrator
    administrator.run("cluster renew host0")
    administrator.run("cluster rotate-authority prepare")
    deployment.install_credentials("etcd0", "placement0", "host1", "host2")
    restart_etcd(deployment)
    deployment.wait_until_up("host0")
    config = tomllib.loads((deployment.get_machine("host0").directory / "node.toml").read_text())
    port = config["listen_address"].split(":")[1]
    # The daemons keep their established connections.
    run_tool("nft", "add table inet probe; "
             "add chain inet probe input { type filter hook input priority 0; }; "
             f"add rule inet probe input tcp dport {port} tcp flags == syn drop")
    for command in ("revoke --superseded", "rotate-authority switch"):
        with pytest.raises(CommandError, match="cannot reach 1 daemon that may be running: host0"):
            administrator.run(f"cluster {command}")
    deployment.kill("host0")
    administrator.run("cluster rotate-authority switch")
