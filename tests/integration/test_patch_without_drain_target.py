import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.volume import Volume


@pytest.mark.cluster(nodes=3)
def test_patch_refuses_a_drain_without_a_target_domain(cluster):
    """Each host is alone in one of three domains, so its drain would wait for a new host."""
    cluster.run("host patch host1 --drain --dry-run")  # An empty host needs no target.
    Volume(cluster, "db", MIB)
    for option in ("--dry-run", "--hook true"):
        with pytest.raises(CommandError, match="only host of domain"):
            cluster.run(f"host patch host1 --drain {option}")
    assert not cluster.get_host("host1")["is_draining"]
