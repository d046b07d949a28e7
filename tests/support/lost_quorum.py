"""The operator's remedy for two lost stores in a cluster of three hosts. See docs/guarantees.md."""

import pytest

from tests.support.cluster import Cluster, CommandError
from tests.support.waiting import wait_until


def waive_lost_quorum(cluster: Cluster, host: str) -> None:
    """Requires that a volume waits for `host`, which has lost its store and is not the owner."""
    def has_advice(text: str) -> bool:
        return text in cluster.run_as_text("status")

    wait_until(lambda: has_advice(f"host remove {host}"), description="the wait for the operator")
    cluster.kill(host)
    wait_until(lambda: not cluster.get_host(host)["is_up"], description=f"{host} to be down")
    with pytest.raises(CommandError):  # Its replicas have no other host.
        cluster.run(f"host remove {host} --keep-credentials --timeout 1")
    wait_until(lambda: not has_advice("host remove"), description="the end of the wait")
    cluster.restart(host)
    cluster.run(f"host undrain {host}")
