import re

import pytest

from tests.support.cluster import GIB, MIB, CommandError
from tests.support.guest import Guest, assert_fenced, create_filled_guest
from tests.support.volume import Volume

pytestmark = pytest.mark.sanitized


def test_new_volume_has_three_copies_and_reads_as_zeros(cluster):
    volume = Volume(cluster, "db", 16 * MIB, "host3")
    status = volume.get_status()
    assert status["owner"] is None
    assert status["size_bytes"] == 16 * MIB
    assert len(set(status["replica_hosts"])) == 3 and "host3" in status["replica_hosts"]

    attachment = volume.run("attach", "--host host3")
    assert re.fullmatch(r"nbd\+unix:///db\?socket=/.+", attachment["nbd_uri"])
    status = volume.get_status()
    assert (status["owner"], status["epoch"]) == ("host3", attachment["epoch"])
    assert (status["locality"], status["min_durable_copies"]) == (1, 3)
    assert re.search(r"Owner: +host3", cluster.run_as_text("volume show db"))
    Guest(volume, "host3").check_content()


def test_accepts_every_size_notation(cluster):
    sizes = {"512MiB": 512 * MIB, "2GiB": 2 * GIB, "2G": 2 * GIB, "2gib": 2 * GIB, "1048576": MIB}
    for text, size_bytes in sizes.items():
        cluster.run(f"volume create v{text} --size {text}")
        assert cluster.run(f"volume show v{text}")["size_bytes"] == size_bytes


def test_repeated_attach_returns_the_same_attachment(cluster):
    volume = Volume(cluster, "db", MIB)
    assert volume.run("attach", "--host host0") == volume.run("attach", "--host host0")


def test_attach_elsewhere_needs_force(cluster):
    guest = create_filled_guest(cluster)
    epoch = guest.volume.get_status()["epoch"]
    with pytest.raises(CommandError, match="attached.*host0"):
        guest.volume.attach("host1")
    guest.write()

    attachment = guest.volume.run("attach", "--host host1 --force")
    assert attachment["epoch"] > epoch
    assert_fenced(guest.handle, guest.uri)
    guest.connect(attachment["nbd_uri"])
    guest.check_content()


def test_detach_ends_the_attachment_and_keeps_the_data(cluster):
    guest = create_filled_guest(cluster)
    for host in ("host0", guest.volume.get_hosts_without_copy()[0]):
        old_handle, old_uri = guest.handle, guest.uri
        guest.volume.run("detach")
        assert guest.volume.get_status()["owner"] is None
        assert_fenced(old_handle, old_uri)
        guest.volume.run("verify")
        guest.connect(guest.volume.attach(host))
        assert_fenced(old_handle, old_uri)
        guest.check_content()
        guest.write()
    guest.volume.wait_until_converged()


def test_delete_needs_a_detached_volume(cluster):
    guest = create_filled_guest(cluster)
    with pytest.raises(CommandError, match="attached"):
        guest.volume.run("delete")
    guest.check_content()
    guest.volume.run("detach")
    guest.volume.run("delete")
    with pytest.raises(CommandError, match="db"):
        guest.volume.get_status()


def test_bad_input_names_the_cause_and_changes_nothing(cluster):
    guest = create_filled_guest(cluster, MIB)
    Volume(cluster, "detached", MIB)
    status = guest.volume.wait_until_converged()
    causes_by_command = {
        "volume create db --size 1GiB": "db.* exists",
        "volume create '' --size 1GiB": "name",
        "volume create a/b --size 1GiB": "name",
        "volume create .. --size 1GiB": "name",
        "volume create 'a b' --size 1GiB": "name",
        f"volume create {'a' * 300} --size 1GiB": "name",
        "volume create new": "--size",
        "volume create new --size 0": "size",
        "volume create new --size=-1": "negative",
        "volume create new --size 1000": "multiple",
        "volume create new --size 2XB": "2XB",
        "volume create new --size 8EiB": "size",
        "volume create new --size 99999999999999999999": "exceeds",
        "volume create new --size 1GiB --host host9": "host9",
        "volume show new": "new",
        "volume attach db": "--host",
        "volume attach db --host host9 --force": "host9",
        "volume prepare-migration db --to host9": "host9",
        "volume migrate db --to host9": "host9",
        "volume migrate detached --to host1": "attached",
        "volume prepare-migration detached --to host1": "attached",
        "volume attach missing --host host0": "missing",
        "volume prepare-migration missing --to host1": "missing",
        "volume migrate missing --to host1": "missing",
        "volume abort-migration missing": "missing",
        "volume detach missing": "missing",
        "volume delete missing": "missing",
        "volume verify missing": "missing",
        "host drain host9": "host9",
        "host undrain host9": "host9",
        "volume resize db": "resize",
    }
    for command, cause in causes_by_command.items():
        with pytest.raises(CommandError, match=cause):
            cluster.run(command)
    for field in ("owner", "epoch", "size_bytes", "replica_hosts", "migration_destination"):
        assert guest.volume.get_status()[field] == status[field]
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_create_needs_three_hosts_in_service(cluster):
    cluster.run("host drain host2")
    with pytest.raises(CommandError, match="(three|3) .*hosts"):
        Volume(cluster, "db", MIB)
    cluster.run("host undrain host2")
    assert "host2" in Volume(cluster, "db", MIB).get_status()["replica_hosts"]
