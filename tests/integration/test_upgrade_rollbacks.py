"""Rollbacks of the current command and placement service, on hosts of release 0.5.0."""

import pytest

from tests.integration import test_upgrade_rolling as rolling
from tests.integration.test_overcommit import create_snapshot_of_half_a_store
from tests.integration.test_snapshots import create_damaged_snapshot
from tests.support.cluster import CommandError
from tests.support.known_bugs import expect_bug
from tests.support.previous_release import install_current_program

cluster = rolling.cluster


def upgrade_placement_service(cluster):
    install_current_program(cluster)
    rolling.upgrade_process(cluster, "placement")


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_previous_owner_rolls_back_a_volume_of_half_a_store(cluster):
    upgrade_placement_service(cluster)
    guest = create_snapshot_of_half_a_store(cluster)
    guest.write()
    guest.volume.run("detach")
    with expect_bug("G161", CommandError):
        try:
            cluster.run("volume rollback db@s")
        except CommandError as error:
            assert "the rollback adds up to" in str(error)
            raise


@pytest.mark.cluster(nodes=3)
def test_previous_owner_refuses_a_rollback_to_a_damaged_snapshot(cluster):
    upgrade_placement_service(cluster)
    guest, _ = create_damaged_snapshot(cluster, cluster.get_host_names())
    guest.volume.run("detach")
    with pytest.raises(CommandError, match="block 1"):
        cluster.run("volume rollback db@s0")
    is_importing = guest.volume.get_status()["is_importing"]
    with expect_bug("G189"):
        assert not is_importing
