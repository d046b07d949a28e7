"""Random overwrites, snapshots, migrations and crashes, on stores that recycle their garbage."""

import os
import random

import pytest

from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest
from tests.support.monitoring import Metrics
from tests.support.waiting import wait_until

VOLUME_BYTES = 64 * MIB
ROUND_COUNT = int(os.environ.get("REMORA_AGED_ROUND_COUNT", 8))


def overwrite_extents(guest, generator):
    """Returns once all are acknowledged. No two overlap."""
    slot_bytes = 4 * BLOCK_BYTES
    slots = generator.sample(range(VOLUME_BYTES // slot_bytes), 3000)
    cookies = [guest.start_write(slot * slot_bytes + generator.choice([0, 512, BLOCK_BYTES]),
                                 generator.choice([512, BLOCK_BYTES, 3 * BLOCK_BYTES]))
               for slot in slots]
    for cookie in cookies:
        while not guest.handle.aio_command_completed(cookie):
            assert guest.handle.poll(60_000), "a write timed out"


def check_snapshot(cluster, name, expected, host):
    handle = connect_nbd(cluster.run(f"snapshot attach {name} --host {host}")["nbd_uri"])
    for offset in range(0, VOLUME_BYTES, MIB):
        is_equal = handle.pread(MIB, offset) == expected[offset:offset + MIB]
        assert is_equal, f"{name} differs in the MiB at offset={offset}"
    handle.shutdown()
    cluster.run(f"snapshot detach {name} --host {host}")


@pytest.mark.cluster(nodes=4, capacity="192MiB")
@pytest.mark.parametrize("seed", [int(os.environ.get("REMORA_AGED_SEED", 1))])
def test_volume_and_snapshot_survive_crashes_and_migrations(cluster, seed):
    generator = random.Random(seed)
    guest = create_filled_guest(cluster, VOLUME_BYTES)
    volume, hosts, owner = guest.volume, cluster.get_host_names(), "host0"

    def overwrite_and_count_recycled_bytes():
        overwrite_extents(guest, generator)
        return sum(Metrics(cluster, owner).get_values("store_recycled_bytes_total"))

    wait_until(overwrite_and_count_recycled_bytes, description="recycling")
    for index in range(ROUND_COUNT):
        name, expected = f"db@s{index}", bytes(guest.expected)
        cluster.run(f"snapshot create {name}")
        overwrite_extents(guest, generator)
        if generator.random() < 0.5:
            owner = generator.choice([host for host in hosts if host != owner])
            guest.connect(volume.migrate(owner))
        guest.trim(generator.randrange(VOLUME_BYTES // MIB) * MIB, 16 * BLOCK_BYTES)
        overwrite_extents(guest, generator)

        crashed_hosts = generator.sample(hosts, generator.randint(1, len(hosts)))
        cluster.kill(*crashed_hosts)
        cluster.restart(*crashed_hosts)
        guest.connect(guest.uri)
        guest.check_content()
        check_snapshot(cluster, name, expected, generator.choice(hosts))
        volume.wait_until_converged()
        volume.run("verify")
        cluster.run(f"snapshot delete {name}")
