"""Measures how long planned restarts stall a guest's writes (docs/bench.md).

Run it from the repository root: /usr/bin/python3 -m bench.restart [--volumes COUNT] [--store DIR]
The cluster is in $TMPDIR. Prints one JSON object per restart; `max_us` is the stall.
"""

import argparse
import json
import re
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.commands import Guest
from tests.support.cluster import BUILD_DIRECTORY, GIB, MIB, Cluster, run_cluster
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.volume import Volume

OWNER_HOST = "host0"
SIZE_MIB = 64
STORE_CAPACITY_BYTES = 36 * 1024 * GIB


def copy_store(source: Path, destination: Path) -> None:
    """Makes a data directory from the map and the blocks that remora-store-bench has saved."""
    shutil.copytree(source / "map", destination / "map")
    with (source / "blocks").open("rb") as blocks, (destination / "log").open("wb") as log:
        while offset_line := blocks.readline():
            log.seek(int(offset_line))
            log.write(blocks.read(BLOCK_BYTES))
        log.truncate(STORE_CAPACITY_BYTES)


def replace_store(cluster: Cluster, directory: Path) -> None:
    # A deletion explains why etcd lacks the store's volumes, and no watermark admits any store.
    Volume(cluster, "deleted", MIB).run("delete")
    cluster.kill(OWNER_HOST)
    run_dev_etcdctl(cluster, "administrator",
                    f"del /remora/v1/watermarks/{OWNER_HOST}").check_returncode()
    path = Path(cluster.get_processes()[OWNER_HOST]["config_path"])
    text = path.read_text()
    for key, value in ("data_directory", directory), ("capacity", STORE_CAPACITY_BYTES):
        text = re.sub(f"(?m)^{key} = .*", f'{key} = "{value}"', text)
    path.write_text(text)
    cluster.restart(OWNER_HOST)


def measure_restart(cluster: Cluster, guest: Guest, host: str, method: str,
                    options: argparse.Namespace) -> None:
    with guest.run_background_load(
            f"--write-rate {options.rate} --read-rate 0 --distribution uniform") as result:
        time.sleep(1)
        if method == "reload":
            cluster.reload(host)
        else:
            cluster.restart(host)
        time.sleep(options.duration)
    guest.verify()
    rounded = {name: round(value) for name, value in result["write"].items()}
    print(json.dumps({"host": host, "method": method} | rounded), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--volumes", type=int, default=1, help="attached to the restarted host")
    parser.add_argument("--store", type=Path, help="of 36 TiB, from remora-store-bench --host "
                        f"{OWNER_HOST}; the restarted host gets a copy, which is made beside it")
    parser.add_argument("--rate", type=int, default=20_000, help="writes per second, on one volume")
    parser.add_argument("--duration", type=int, default=1, help="seconds of load after a restart")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as stack:
        if options.store:
            directory = Path(stack.enter_context(
                tempfile.TemporaryDirectory(dir=options.store.absolute().parent)))
            copy_store(options.store, directory)
        cluster = stack.enter_context(run_cluster("--nodes 4"))
        if options.store:
            replace_store(cluster, directory)
        volumes = [Volume(cluster, f"db{index}", SIZE_MIB * MIB)
                   for index in range(options.volumes)]
        attachments = [volume.run("attach", f"--host {OWNER_HOST}") for volume in volumes]
        idle_handles = [connect_nbd(attachment["nbd_uri"]) for attachment in attachments]
        member_host = volumes[-1].get_remote_hosts()[0]
        guest = Guest(BUILD_DIRECTORY / "remora-bench",
                      f"vhost-user:{attachments[-1]['vhost_user_socket']}",
                      Path(stack.enter_context(tempfile.TemporaryDirectory()), "state"))
        guest.prefill(is_aged=False)
        for host, method in options.repeats * [
                (OWNER_HOST, "restart"), (OWNER_HOST, "reload"), (member_host, "restart")]:
            measure_restart(cluster, guest, host, method, options)
        for handle in idle_handles:
            handle.pread(512, 0)


if __name__ == "__main__":
    main()
