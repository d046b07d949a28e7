import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.deployment import Deployment
from tests.support.waiting import wait_until


def list_keeper_ids(cluster: Cluster | Deployment, host: str) -> list[int]:
    """Returns the process ids of the host's running keepers, oldest first."""
    process_ids = []
    for text in re.findall(r"the connection keeper has pid=(\d+)", cluster.read_log(host)):
        with suppress(FileNotFoundError, ProcessLookupError):
            if bytes(cluster.directory) in Path(f"/proc/{text}/cmdline").read_bytes():
                process_ids.append(int(text))
    return process_ids


def kill_daemon_and_keeper(cluster: Cluster | Deployment, host: str) -> None:
    """Unlike a crash of the daemon alone, this disconnects a guest that migrates or is paused."""
    process_ids = wait_until(lambda: list_keeper_ids(cluster, host), description="the keeper")
    os.kill(process_ids[-1], signal.SIGKILL)
    cluster.kill(host)
