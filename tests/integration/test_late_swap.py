"""The network delivers a host's swap to etcd after its command has failed."""

from contextlib import closing

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.delaying_proxy import DelayingProxy
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.volume import Volume

# With this name, a swap of the record is larger than any other request of an idle host.
VOLUME_NAME = "v" * 63
MIN_SWAP_BYTES = 500


@pytest.mark.parametrize("sender, command, arguments", [
    ("host4", "attach", "--host host4 --force"),
    ("host0", "prepare-migration", "--to host4"),
    ("host0", "resize", "--size 2MiB"),
])
def test_late_swap_of_a_failed_command_changes_nothing(cluster, sender, command, arguments):
    with closing(DelayingProxy(cluster.directory / "config" / f"{sender}.toml")) as proxy:
        cluster.restart(sender)
        volume = Volume(cluster, VOLUME_NAME, MIB)
        handle = connect_nbd(volume.run("attach", "--host host0")["nbd_uri"])
        volume.wait_until_converged()
        proxy.hold_next_request(MIN_SWAP_BYTES)
        with pytest.raises(CommandError):
            volume.run(command, arguments)
        proxy.deliver_request()
        status = volume.get_status()
        assert (status["owner"], status["migration_destination"]) == ("host0", None)
        assert status["size_bytes"] == MIB
        handle.pwrite(bytes(BLOCK_BYTES), 0)
