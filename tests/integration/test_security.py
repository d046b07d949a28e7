import os
import re
import shutil
import stat

import pytest

from tests.support import peer
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import Guest, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=3)]

KEY_PREFIX = "/remora/v1/"


@pytest.fixture
def foreign_cluster(tmp_path):
    """The certificates of another cluster, which never starts."""
    cluster = Cluster(tmp_path / "foreign")
    cluster.run("dev init --nodes 3")
    return cluster


def get_client(cluster, role):
    return Cluster(cluster.directory / "clients" / role)


def test_daemons_refuse_a_foreign_or_missing_certificate(cluster, foreign_cluster):
    frame = peer.encode_frame(peer.KEEPALIVE_METHOD_ID)
    for process_name in ("host0", "placement"):
        own_path = peer.get_certificate_path(cluster, "host1")
        assert peer.send_frame(cluster, process_name, own_path, frame).kind == peer.REPLY
        for path in (peer.get_certificate_path(foreign_cluster, "host1"), None):
            assert peer.send_frame(cluster, process_name, path, frame) is None


def test_cli_and_etcdctl_with_a_foreign_certificate_are_refused(cluster, foreign_cluster):
    foreign_path = peer.get_certificate_path(foreign_cluster, "administrator")
    assert run_dev_etcdctl(cluster, "administrator", f"get {KEY_PREFIX}").returncode == 0
    foreign_options = f"--cert={foreign_path} --key={foreign_path.with_suffix('.key')}"
    assert run_dev_etcdctl(cluster, "administrator", f"{foreign_options} --command-timeout=1s "
                           f"get {KEY_PREFIX}").returncode != 0

    # The foreign client gets this cluster's address and trusts its authority.
    shutil.copy(cluster.directory / "client.toml", foreign_cluster.directory)
    shutil.copy(peer.get_certificate_path(cluster, "ca"), foreign_path.parent)
    with pytest.raises(CommandError, match="certificate|unknown ca"):
        foreign_cluster.run("volume create db --size 1GiB")
    with pytest.raises(CommandError, match="db"):
        cluster.run("volume show db")


@pytest.mark.cluster(nodes=4)
def test_daemons_refuse_a_removed_host_also_after_their_restart(cluster):
    def is_accepted(process_name):
        return peer.send_frame(cluster, process_name, peer.get_certificate_path(cluster, "host3"),
                               peer.encode_frame(peer.KEEPALIVE_METHOD_ID)) is not None

    assert is_accepted("host0") and is_accepted("placement")
    cluster.run("host remove host3")
    wait_until(lambda: not is_accepted("host0") and not is_accepted("placement"))
    cluster.kill("host3")
    cluster.run("dev down")
    cluster.run("dev up")
    assert not is_accepted("host0") and not is_accepted("placement")
    assert "permission denied" in run_dev_etcdctl(cluster, "host3", f"get {KEY_PREFIX}").stderr


def test_placement_service_enforces_roles(cluster):
    Volume(cluster, "db", MIB)
    read_commands = ["volume show db", "host list"]
    hypervisor_commands = ["volume attach db --host host0",
                           "volume prepare-migration db --to host1", "volume abort-migration db",
                           "volume migrate db --to host1", "volume detach db"]
    administrator_commands = ["volume create other --size 1GiB", "host drain host2",
                              "host undrain host2", "volume delete db"]
    for role, allowed_commands, refused_commands in [
            ("read-only", read_commands, hypervisor_commands + administrator_commands),
            ("hypervisor", read_commands + hypervisor_commands, administrator_commands),
            ("administrator", read_commands + administrator_commands, [])]:
        for command in refused_commands:
            with pytest.raises(CommandError, match=f"role {role}"):
                get_client(cluster, role).run(command)
        for command in allowed_commands:
            get_client(cluster, role).run(command)


@pytest.mark.parametrize("process_name, certificate_name, method_ids", [
    ("host0", "read-only", [*peer.PEER_METHOD_IDS, *peer.HOST_CONTROL_METHOD_IDS]),
    ("host0", "hypervisor", [*peer.PEER_METHOD_IDS, *peer.HOST_CONTROL_METHOD_IDS]),
    ("host0", "host1", peer.HOST_CONTROL_METHOD_IDS),
    ("placement", "host1", peer.PLACEMENT_METHOD_IDS),
], ids=["read-only to host", "hypervisor to host", "host to host", "host to placement"])
def test_daemons_enforce_roles(cluster, process_name, certificate_name, method_ids):
    path = peer.get_certificate_path(cluster, certificate_name)
    for method_id in method_ids:
        response = peer.send_frame(cluster, process_name, path, peer.encode_frame(method_id))
        assert response.kind == peer.REJECTION and b"may not call" in response.body, method_id


def test_etcd_enforces_roles(cluster):
    guest = create_filled_guest(cluster, MIB)
    refused_keys = {
        "read-only": ["volumes/", "names/", "hosts/host0", "orders/"],
        "hypervisor": ["volumes/", "names/", "hosts/host0", "orders/"],
        "host1": ["names/", "hosts/host0", "watermarks/host0", "policies/", "leader"],
    }
    for name, keys in refused_keys.items():
        for key in keys:
            for command in (f"put {KEY_PREFIX}{key} x", f"del --prefix {KEY_PREFIX}{key}"):
                result = run_dev_etcdctl(cluster, name, command)
                assert "permission denied" in result.stderr, (name, result)
        result = run_dev_etcdctl(cluster, name, "auth disable")
        assert re.search("permission denied|user name not found", result.stderr), (name, result)
    guest.volume.wait_until_converged()
    guest.check_content()


def test_keys_data_and_sockets_are_closed_to_other_users(cluster):
    previous_mask = os.umask(0)
    try:
        cluster.kill("host0")
        cluster.run("dev wipe host0")
        cluster.restart("host0")
        create_filled_guest(cluster, MIB)
    finally:
        os.umask(previous_mask)
    # RocksDB would otherwise delete files between the listing and stat().
    cluster.run("dev pause " + " ".join(cluster.get_host_names()))
    patterns = ["certificates/*.key", "data/host*/**/*", "sockets/*/*"]
    for pattern in patterns:
        modes = {path: stat.S_IMODE(path.stat().st_mode)
                 for path in cluster.directory.glob(pattern)}
        assert modes, pattern
        assert {path: oct(mode) for path, mode in modes.items() if mode & 0o077} == {}
    assert stat.S_IMODE(cluster.directory.stat().st_mode) == 0o700


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_new_volume_never_returns_the_data_of_a_deleted_one(cluster):
    old_guest = create_filled_guest(cluster, 64 * MIB)
    old_guest.volume.run("detach")
    old_guest.volume.run("delete")
    guest = Guest(Volume(cluster, old_guest.volume.name, 64 * MIB))
    guest.check_content()
    for offset in range(512, 64 * MIB, MIB):
        guest.write(offset, 512)
    guest.check_content()
    cluster.kill(*cluster.get_host_names())
    cluster.restart(*cluster.get_host_names())
    guest.connect(guest.uri)
    guest.check_content()
