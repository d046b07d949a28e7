"""Compares vhost-user-blk with NBD and with qemu-storage-daemon (docs/bench.md).

Run it from the repository root, after scripts/build_guest.sh:
    /usr/bin/python3 -m bench.frontends host|guest [--duration SECONDS] [--repeats COUNT]
The cluster and the daemon's image are in $TMPDIR. Prints one JSON object per measurement.
"""

import argparse
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.commands import Guest
from tests.qemu.machine import Machine, make_vhost_user_disk, make_volume_disk, run_machines
from tests.support.cluster import BUILD_DIRECTORY, MIB, Json, run_cluster
from tests.support.volume import Volume
from tests.support.waiting import wait_until

SIZE_MIB = 256
TARGET_WRITE_RATE = 20_000
GUEST_CPU_COUNT = 8
# The frontend, the percentage of reads, the requests in flight, and a rate or 0.
Load = tuple[str, int, int, int]
HOST_LOADS: list[Load] = [
    ("vhost-user", 0, 512, TARGET_WRITE_RATE), ("vhost-user", 0, 256, 0),
    *((frontend, 100, depth, 0) for depth in (1, 128) for frontend in ("vhost-user", "file"))]
GUEST_LOADS: list[Load] = [
    ("vhost-user", 0, 256, TARGET_WRITE_RATE), ("vhost-user", 0, 256, 0), ("nbd", 0, 256, 0),
    ("vhost-user", 100, 1, 0), ("file", 100, 1, 0),
    *((frontend, 100, 256, 0) for frontend in ("vhost-user", "file", "nbd"))]


@contextmanager
def run_storage_daemon(directory: Path) -> Iterator[Path]:
    """Yields the vhost-user socket of a local file, with direct I/O and a polling I/O thread."""
    image_path, socket_path = directory / "image.raw", directory / "image.sock"
    with open(image_path, "wb") as image:
        image.truncate(SIZE_MIB * MIB)
    with subprocess.Popen([
            "qemu-storage-daemon", "--object", "iothread,id=thread", "--blockdev",
            f"driver=file,node-name=image,filename={image_path},cache.direct=on,aio=io_uring",
            "--export", "type=vhost-user-blk,id=export,node-name=image,writable=on,iothread=thread,"
            f"num-queues={GUEST_CPU_COUNT},addr.type=unix,addr.path={socket_path}"]) as daemon:
        try:
            wait_until(socket_path.exists, description="qemu-storage-daemon's socket")
            yield socket_path
        finally:
            daemon.kill()


def measure_on_host(guest: Guest, load: Load, duration_s: int) -> Json:
    _, read_percent, depth, rate = load
    total_rate = rate or 100
    result = guest.run_load(
        f"--distribution uniform --polling off --duration {duration_s} "
        f"--depth {0 if rate else depth} --read-rate {total_rate * read_percent / 100} "
        f"--write-rate {total_rate * (100 - read_percent) / 100}"
    )["read" if read_percent else "write"]
    return {"iops": result["per_second"], "error_count": 0,
            **{key: result[key] for key in ("p50_us", "p99_us", "p999_us", "max_us")}}


def measure_in_guest(machine: Machine, device: str, load: Load, duration_s: int) -> Json:
    _, read_percent, depth, rate = load
    job_count = min(depth, GUEST_CPU_COUNT)
    batching = f"--iodepth_batch_submit={depth // job_count} --iodepth_batch_complete_max=64"
    job = json.loads(machine.run_command(
        f"fio --name=load --filename={device} --direct=1 --ioengine=libaio --bs=4k --rw=randrw "
        f"--rwmixread={read_percent} --numjobs={job_count} --iodepth={depth // job_count} "
        f"{f'--rate_iops={rate // job_count}' if rate else batching} --norandommap --randrepeat=0 "
        f"--time_based --runtime={duration_s} --group_reporting --output-format=json"))["jobs"][0]
    result = job["read" if read_percent else "write"]
    percentiles = result["clat_ns"]["percentile"]
    return {"iops": result["iops"], "p50_us": percentiles["50.000000"] / 1000,
            "p99_us": percentiles["99.000000"] / 1000, "error_count": job["error"]}


def print_result(load: Load, result: Json) -> None:
    fields = dict(zip(("frontend", "read_percent", "depth", "rate"), load))
    print(json.dumps(fields | {name: round(value) for name, value in result.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client", choices=("host", "guest"))
    parser.add_argument("--duration", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (run_cluster("--nodes 4") as cluster, run_machines() as machines,
          run_storage_daemon(machines.directory) as file_socket):
        attachments = {frontend: Volume(cluster, frontend, SIZE_MIB * MIB).run(
            "attach", "--host host0") for frontend in ("vhost-user", "nbd")}
        if options.client == "host":
            sockets = {"vhost-user": attachments["vhost-user"]["vhost_user_socket"],
                       "file": file_socket}
            guests = {name: Guest(BUILD_DIRECTORY / "remora-bench", f"vhost-user:{path}",
                                  machines.directory / f"{name}.state")
                      for name, path in sockets.items()}
            for guest in guests.values():
                guest.prefill(is_aged=False)
            for load in HOST_LOADS * options.repeats:
                print_result(load, measure_on_host(guests[load[0]], load, options.duration))
            return
        disks = [make_volume_disk(*entry) for entry in attachments.items()]
        machine = machines.start([*disks, make_vhost_user_disk(file_socket)],
                                 cpu_count=GUEST_CPU_COUNT)
        devices = {"vhost-user": "/dev/vdb", "nbd": "/dev/vdc", "file": "/dev/vdd"}
        for device in devices.values():
            machine.run_command(
                f"fio --name=fill --filename={device} --direct=1 --rw=write --bs=1M")
        for load in GUEST_LOADS * options.repeats:
            print_result(load, measure_in_guest(machine, devices[load[0]], load, options.duration))


if __name__ == "__main__":
    main()
