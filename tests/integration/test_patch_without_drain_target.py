from contextlib import suppress

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume


@pytest.mark.cluster(nodes=3)
def test_dry_run_refuses_a_drain_without_a_target_domain(cluster):
    """G53. Each host is alone in one of three domains, so its drain waits for a new host."""
    cluster.run("host patch host1 --drain --dry-run")  # An empty host needs no target.
    Volume(cluster, "db", MIB)
    plan = None
    with suppress(CommandError):
        plan = cluster.run("host patch host1 --drain --dry-run")
    with expect_bug("G53"):
        assert plan is None
