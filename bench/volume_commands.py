"""Times the volume and metadata commands on a temporary dev cluster, and prints JSON.

Usage: python3 -m bench.volume_commands
"""

import json
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.support.cluster import GIB, MIB, Cluster, run_cluster
from tests.support.guest import BLOCK_BYTES, connect_nbd, run_tool

DATA_BYTES = 512 * MIB
IMAGE_BYTES = 100 * GIB


def time_command(cluster: Cluster, command: str) -> float:
    start = time.monotonic()
    cluster.run(command)
    return round(time.monotonic() - start, 3)


def measure_rate(uri: str, block_size: str, field: str) -> int:
    """Returns fio's `field` for 10 s of random reads and writes together."""
    output = run_tool("fio", "--name=limit", "--ioengine=nbd", f"--uri={uri}", "--rw=randrw",
                      f"--bs={block_size}", "--iodepth=16", "--size=64m", "--time_based",
                      "--runtime=10", "--output-format=json")
    job = json.loads(output[output.index("{"):])["jobs"][0]
    return int(job["read"][field] + job["write"][field])


def measure_recovery(cluster: Cluster, uri: str) -> dict[str, float]:
    cluster.kill("etcd")
    shutil.rmtree(cluster.get_data_directory("etcd"))
    cluster.restart("etcd")
    handle = connect_nbd(uri)
    stall_s = 0.0
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(time_command, cluster, "metadata recover")
        while not recovery.done():
            start = time.monotonic()
            handle.pwrite(bytes(BLOCK_BYTES), 0)
            stall_s = max(stall_s, time.monotonic() - start)
    return {"recover_s": recovery.result(), "recover_stall_s": round(stall_s, 3)}


def main() -> None:
    with run_cluster("--nodes 5") as cluster, tempfile.TemporaryDirectory() as directory:
        image = Path(directory, "image.raw")
        image.write_bytes(os.urandom(DATA_BYTES))
        os.truncate(image, IMAGE_BYTES)
        report = {f"{name}_s": time_command(cluster, command) for name, command in (
            ("import", f"volume import db {image} --host host0"),
            ("export", f"volume export db {directory}/image.qcow2 --host host0"),
            ("list", "volume list"), ("resize", "volume resize db --size 1TiB"),
            ("limit", "volume limit db --iops 2000 --bandwidth 50MiB"),
            ("backup", f"metadata backup {directory}/backup"))}
        uri = cluster.run("volume attach db --host host0")["nbd_uri"]
        report["iops_at_limit_2000"] = measure_rate(uri, "4k", "iops")
        report["mib_per_s_at_limit_50"] = round(measure_rate(uri, "1m", "bw_bytes") / MIB, 1)
        print(json.dumps(report | measure_recovery(cluster, uri)))


if __name__ == "__main__":
    main()
