"""W96: the claim of a failed `volume attach --force` reaches etcd after a later command."""

import json
from contextlib import nullcontext

import pytest

from tests.support.cluster import MIB
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug


def read_record_revision(cluster):
    result = run_dev_etcdctl(cluster, "administrator", "get --prefix /remora/v1/volumes/ -w json")
    [entry] = json.loads(result.stdout)["kvs"]
    return entry["mod_revision"]


@pytest.mark.parametrize("command",
                         ["volume attach db --host host0 --force", "host fence host4 --force"])
def test_later_command_invalidates_the_condition_of_a_delayed_claim(cluster, command):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    revision = read_record_revision(cluster)
    cluster.run(command)
    guest.write()
    with expect_bug("W96", is_deterministic=False) if "fence" in command else nullcontext():
        assert read_record_revision(cluster) > revision
