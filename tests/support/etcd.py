"""etcd's own client."""

import subprocess
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.waiting import TIMEOUT_S


def run_etcdctl(address: str, certificates: Path, user: str, command: str,
                input_text: str | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        ["etcdctl", f"--endpoints=https://{address}", f"--cacert={certificates}/ca.crt",
         f"--cert={certificates}/{user}.crt", f"--key={certificates}/{user}.key",
         *command.split()], input=input_text, capture_output=True, text=True, timeout=TIMEOUT_S)


def run_dev_etcdctl(cluster: Cluster, user: str, command: str,
                    input_text: str | None = None) -> subprocess.CompletedProcess[str]:
    return run_etcdctl(cluster.get_processes()["etcd"]["listen_address"],
                       cluster.directory / "certificates", user, command, input_text)
