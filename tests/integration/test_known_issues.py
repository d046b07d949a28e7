"""Open bugs that remain after the fixes of related ones."""

from contextlib import suppress

from tests.integration.test_vhost_user import start_source, wait_for_owner
from tests.support.cluster import CommandError
from tests.support.guest import BLOCK_BYTES
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until

# Bounds the wait for an event that occurs only because of a bug.
SYMPTOM_TIMEOUT_S = 15


def wait_for_symptom(has_symptom):
    """Returns False after SYMPTOM_TIMEOUT_S."""
    with suppress(TimeoutError):
        return wait_until(has_symptom, timeout_s=SYMPTOM_TIMEOUT_S)
    return False


def test_drain_waits_while_a_source_can_resume(cluster):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    destination.start_ring()
    wait_for_owner(volume, "host1")
    try:
        cluster.run(f"host drain host0 --wait --timeout {SYMPTOM_TIMEOUT_S}")
    except CommandError as error:
        assert "timed out" in str(error)
        return
    destination.close()
    source.start_ring()
    source.start_write(0, bytes(BLOCK_BYTES))
    is_owned_by_drained_host = wait_for_symptom(lambda: volume.get_status()["owner"] == "host0")
    with expect_bug("W48", is_deterministic=False):
        assert not is_owned_by_drained_host
