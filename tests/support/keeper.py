import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.deployment import Deployment
from tests.support.processes import pause_process
from tests.support.waiting import wait_until


def list_keeper_ids(cluster: Cluster | Deployment, host: str) -> list[int]:
    """Returns the process ids of the host's running keepers, oldest first."""
    process_ids = []
    for text in re.findall(r"the connection keeper has pid=(\d+)", cluster.read_log(host)):
        with suppress(FileNotFoundError, ProcessLookupError):
            command_line = Path(f"/proc/{text}/cmdline").read_bytes()
            if b"keep-connections\0" + bytes(cluster.directory) in command_line:
                process_ids.append(int(text))
    return process_ids


def wait_for_single_keeper(cluster: Cluster | Deployment, host: str,
                           replaced_id: int | None = None) -> int:
    """Returns its process id, which differs from `replaced_id`."""
    def has_single_keeper(process_ids: list[int]) -> bool:
        return len(process_ids) == 1 and replaced_id not in process_ids

    return wait_until(lambda: list_keeper_ids(cluster, host), has_single_keeper, "one keeper")[0]


def kill_daemon_and_keeper(cluster: Cluster | Deployment, host: str) -> None:
    """Without a supervisor that has a descriptor store, this disconnects vhost-user guests."""
    keeper_id = wait_for_single_keeper(cluster, host)
    daemon_id = int(re.findall(r"starting remora \S+ with pid (\d+)", cluster.read_log(host))[-1])
    pause_process(daemon_id)  # It would start another keeper.
    os.kill(keeper_id, signal.SIGKILL)
    cluster.kill(host)
