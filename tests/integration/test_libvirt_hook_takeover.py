"""The libvirt hook on a failed migration's destination, while that host becomes the owner."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import Domain, get_hosts
from tests.support.cluster import CommandError
from tests.support.vhost_user import VhostUserRing
from tests.support.waiting import TIMEOUT_S, wait_until

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


@pytest.mark.parametrize("operation", ["prepare", "release"])
def test_hook_during_a_takeover_returns_the_volume_to_its_source(deployment, volumes, operation):
    source = Domain(deployment, "host0", ["data"]).start()
    source.write_all()
    destination = Domain(deployment, "host1", ["data"]).receive_migration()
    destination.disconnect()
    next(destination.link_directory.glob(".incoming-*")).unlink()  # As `started` does.
    ring = VhostUserRing(str(destination.link_directory / "data/vhost-user"), TIMEOUT_S)
    ring.connect()
    paused_hosts = ("host0", "host2")  # The takeover has no quorum without them.
    for host in paused_hosts:
        deployment.pause(host)
    ring.start()
    wait_until(lambda: "volume data: claimed epoch" in deployment.read_log("host1"),
               description="the takeover")
    ring.socket.close()
    deployment.restart("host1")
    deployment.wait_until_up("host1")
    resume_timers = [threading.Timer(4, deployment.resume, [host]) for host in paused_hosts]
    for timer in resume_timers:
        timer.start()
    if operation == "prepare":
        with pytest.raises(CommandError, match="attached to host host0"):
            destination.start()
    else:
        with suppress(CommandError):  # The background process then continues.
            destination.stop()
    for timer in resume_timers:
        timer.join()
    destination.wait_for_release()
    assert get_hosts(volumes[:1]) == {("host0", None)}
    source.write_all()


def test_start_fails_if_its_host_becomes_the_owner_after_the_listing(deployment, volumes):
    deployment.add_host("host3")
    previous = Domain(deployment, "host3", ["data"]).start()
    source = Domain(deployment, "host0", ["data"]).receive_migration()
    previous.stop()
    source.write_all()
    volumes[0].run("prepare-migration", "--to host1")
    deployment.pause("host3")  # The listing reads the record, and then waits 2 s for this host.
    with ThreadPoolExecutor() as executor:
        start = executor.submit(Domain(deployment, "host1", ["data"]).start)
        wait([start], timeout=0.5)
        volumes[0].run("migrate", "--to host1 --force")
        with pytest.raises(CommandError, match="attached to host host0"):
            start.result()
