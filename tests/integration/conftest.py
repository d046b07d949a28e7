from collections.abc import Iterator

import pytest

from tests.support.cluster import Cluster, run_cluster

# A host that is down keeps its members, unless a test asks for their replacement.
DEFAULT_OPTIONS = {"nodes": 5, "replacement_delay": 3600}


@pytest.fixture
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """A new cluster. The keywords of the test's `cluster` marker are options of `dev up`."""
    marker = request.node.get_closest_marker("cluster")
    options = DEFAULT_OPTIONS | (marker.kwargs if marker else {})
    with run_cluster(" ".join(f"--{name.replace('_', '-')} {value}"
                              for name, value in options.items())) as running_cluster:
        yield running_cluster
        running_cluster.print_log_tails()  # pytest shows this output only for a failed test.
