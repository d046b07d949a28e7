"""etcd's own client."""

import base64
import json
import re
import subprocess
from pathlib import Path

from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster
from tests.support.waiting import TIMEOUT_S, wait_until

VALUE_HEADER_BYTES = 8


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


def read_value(cluster: Cluster, key: str) -> bytes:
    result = run_dev_etcdctl(cluster, "placement", f"get /remora/v1/{key} --write-out json")
    result.check_returncode()
    return base64.b64decode(json.loads(result.stdout)["kvs"][0]["value"])


def wait_until_unowned(cluster: Cluster, volume_name: str) -> None:
    """Waits for the internal attachment that follows a detach with a slow member.

    That attachment aborts a salvage, and no command shows it.
    """
    record_key = "volumes/" + read_value(cluster, f"names/{volume_name}")[-8:][::-1].hex()

    def read_record() -> str:
        return subprocess.check_output(
            ["protoc", "--decode=remora.proto.VolumeRecord", "records.proto"],
            cwd=REPOSITORY_DIRECTORY / "src/proto",
            input=read_value(cluster, record_key)[VALUE_HEADER_BYTES:]).decode()
    wait_until(read_record, lambda text: not re.search(r"(?m)^(attachment |needs_repair:)", text),
               f"the repair of volume {volume_name}")
