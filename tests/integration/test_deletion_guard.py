"""L8: `volume delete` needs evidence that no guest can use the volume."""

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until


def test_forced_deletion_is_refused_while_the_hosts_are_silent(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    with firewall.separate_processes(["placement"], cluster.get_host_names()):
        wait_until(lambda: cluster.run("status")["up_host_count"] == 0)
        with expect_bug("L8", pytest.fail.Exception):
            with pytest.raises(CommandError, match="may be served by host 'host0'"):
                guest.volume.run("delete", "--force")
    guest.write()
    guest.check_content()
