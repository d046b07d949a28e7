"""The commands of release 0.5.0 against current daemons."""

import pytest

from tests.integration.test_overcommit import create_snapshot_of_half_a_store
from tests.support.cluster import Cluster
from tests.support.guest import BLOCK_BYTES
from tests.support.previous_release import get_previous_program


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_previous_command_rolls_back_a_volume_of_half_a_store(cluster):
    previous = Cluster(cluster.directory, get_previous_program("REMORA_COMPATIBLE_PROGRAM"))
    guest = create_snapshot_of_half_a_store(cluster)
    guest.write()
    guest.volume.run("detach")
    assert previous.run("volume rollback db@s")["rewritten_bytes"] == BLOCK_BYTES
