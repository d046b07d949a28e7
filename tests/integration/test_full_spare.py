import pytest

from tests.integration.test_devices import requires_root
from tests.integration.test_space import fill_file_systems, mount_small_file_systems
from tests.support.cluster import MIB
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until


@requires_root
@pytest.mark.cluster(nodes=4, capacity="4GiB")
def test_full_file_system_of_an_idle_spare_is_critical(cluster):
    with mount_small_file_systems(cluster) as filler_paths:
        guest = create_filled_guest(cluster, MIB)
        guest.volume.wait_until_converged()
        spare_host = guest.volume.get_hosts_without_copy()[0]
        fill_file_systems([filler_paths[cluster.get_host_names().index(spare_host)]])
        with expect_bug("W61", TimeoutError, is_deterministic=False):
            wait_until(lambda: cluster.run("status")["health"] == "critical", timeout_s=15)
