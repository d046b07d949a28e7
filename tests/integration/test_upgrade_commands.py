"""The commands of release 0.5.0 against current daemons."""

import pytest

from tests.integration.test_clones import attach_clone
from tests.integration.test_overcommit import create_snapshot_of_half_a_store
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import BLOCK_BYTES
from tests.support.known_bugs import expect_bug
from tests.support.previous_release import get_previous_program


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_previous_command_rolls_back_a_volume_of_half_a_store(cluster):
    previous = Cluster(cluster.directory, get_previous_program("REMORA_COMPATIBLE_PROGRAM"))
    guest = create_snapshot_of_half_a_store(cluster)
    guest.write()
    guest.volume.run("detach")
    assert previous.run("volume rollback db@s")["rewritten_bytes"] == BLOCK_BYTES


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_previous_command_flattens_a_clone_that_inherits_few_blocks(cluster):
    previous = Cluster(cluster.directory, get_previous_program("REMORA_COMPATIBLE_PROGRAM"))
    content = create_snapshot_of_half_a_store(cluster).expected
    guest = attach_clone(cluster, "db@s", content, size_bytes=140 * MIB)
    guest.trim(20 * MIB, 120 * MIB)
    with expect_bug("G161", CommandError):
        try:
            previous.run(f"volume flatten {guest.volume.name}")
        except CommandError as error:
            assert "the flatten adds up to" in str(error)
            raise
