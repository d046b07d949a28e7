"""Measures how long planned restarts stall a guest's writes (docs/upgrade.md).

Run it from the repository root: /usr/bin/python3 -m bench.restart [--volumes COUNT]
The cluster is in $TMPDIR. Prints one JSON object per restart; `max_us` is the stall.
"""

import argparse
import json
import os
import signal
import subprocess
import time

from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, run_cluster
from tests.support.guest import connect_nbd
from tests.support.volume import Volume

SIZE_MIB = 64
LOAD_DURATION_S = 3


def measure_restart(cluster: Cluster, socket_path: str, host: str, method: str, rate: int) -> None:
    pid = cluster.get_processes()[host]["pid"]
    with subprocess.Popen(
            [BUILD_DIRECTORY / "remora-vhost-load", socket_path, f"--size-mib={SIZE_MIB}",
             f"--rate={rate}", "--depth=1024", f"--duration={LOAD_DURATION_S}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE) as load:
        assert load.stderr is not None and load.stderr.readline() == b"measuring\n"
        time.sleep(1)
        if method == "reload":
            os.kill(pid, signal.SIGHUP)
        else:
            cluster.restart(host)
        result = json.loads(load.communicate()[0])
    rounded = {name: round(value) for name, value in result.items()}
    print(json.dumps({"host": host, "method": method} | rounded), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--volumes", type=int, default=1, help="attached to the restarted host")
    parser.add_argument("--rate", type=int, default=20_000, help="writes per second, on one volume")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with run_cluster("--nodes 4") as cluster:
        volumes = [Volume(cluster, f"db{index}", SIZE_MIB * MIB)
                   for index in range(options.volumes)]
        attachments = [volume.run("attach", "--host host0") for volume in volumes]
        idle_handles = [connect_nbd(attachment["nbd_uri"]) for attachment in attachments]
        member_host = volumes[-1].get_remote_hosts()[0]
        for host, method in options.repeats * [
                ("host0", "restart"), ("host0", "reload"), (member_host, "restart")]:
            measure_restart(cluster, attachments[-1]["vhost_user_socket"], host, method,
                            options.rate)
        for handle in idle_handles:
            handle.pread(512, 0)


if __name__ == "__main__":
    main()
