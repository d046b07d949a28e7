import os
from collections.abc import Iterator

import pytest

from tests.support.cluster import Cluster, run_cluster
from tests.support.namespaces import use_network_namespace
from tests.support.network import Firewall
from tests.support.waiting import wait_until

# A host that is down keeps its members, unless a test asks for their replacement.
DEFAULT_OPTIONS = {"nodes": 5, "replacement_delay": 3600}


@pytest.fixture
def network_namespace() -> Iterator[None]:
    if os.geteuid() != 0:
        pytest.skip("partitions require root")
    with use_network_namespace():
        yield


def format_cluster_options(request: pytest.FixtureRequest) -> str:
    """The keywords of the test's `cluster` marker are options of `dev up`."""
    marker = request.node.get_closest_marker("cluster")
    options = DEFAULT_OPTIONS | (marker.kwargs if marker else {})
    return " ".join(f"--{name.replace('_', '-')} {value}" for name, value in options.items())


@pytest.fixture
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    if "firewall" in request.fixturenames:
        request.getfixturevalue("network_namespace")
    with run_cluster(format_cluster_options(request)) as running_cluster:
        yield running_cluster
        running_cluster.print_log_tails()  # pytest shows this output only for a failed test.


@pytest.fixture
def firewall(cluster: Cluster) -> Firewall:
    """Partitions the processes of `cluster`. Commands and guests reach all of them."""
    names = list(cluster.get_processes())
    process_firewall = Firewall(names)
    cluster.group_ids = process_firewall.group_ids
    cluster.restart(*names)
    cluster.wait_for_leader()
    wait_until(lambda: bool(cluster.run("status")["health"] == "ok"), description="health ok")
    return process_firewall
