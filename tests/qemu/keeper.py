import os
import re
import signal

from tests.support.cluster import Cluster
from tests.support.deployment import Deployment


def kill_daemon_and_keeper(cluster: Cluster | Deployment, host: str) -> None:
    """Unlike a crash of the daemon alone, this disconnects a guest that migrates or is paused."""
    process_id = re.findall(r"the connection keeper has pid=(\d+)", cluster.read_log(host))[-1]
    os.kill(int(process_id), signal.SIGKILL)
    cluster.kill(host)
