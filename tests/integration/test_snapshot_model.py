"""Random snapshot, clone and stream commands on a real cluster, compared with a model."""

import os
import random

import pytest

from tests.integration.test_snapshot_streams import receive_snapshot, send_snapshot
from tests.support.cluster import KIB, MIB, CommandError
from tests.support.guest import connect_nbd

SEEDS = range(1, 1 + int(os.environ.get("REMORA_MODEL_SEED_COUNT", "1")))
STEP_COUNT = 60
MAX_VOLUME_COUNT = 6


class Model:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.hosts = cluster.get_host_names()
        self.volumes = {}  # The content, by name.
        self.snapshots = {}  # The content, by VOLUME@NAME, oldest first.
        self.handles = {}  # Of the attached volumes.
        self.name_count = 0
        cluster.run(f"volume create image --size {5 * MIB + 512}")
        self.volumes["image"] = bytearray(5 * MIB + 512)

    def make_name(self):
        self.name_count += 1
        return f"n{self.name_count}"

    def draw_volume(self):
        return self.random.choice(list(self.volumes))

    def draw_snapshot(self):
        if not self.snapshots:
            self.create_snapshots()
        return self.random.choice(list(self.snapshots))

    def attach_volume(self, name):
        if name not in self.handles:
            host = self.random.choice(self.hosts)
            self.handles[name] = connect_nbd(
                self.cluster.run(f"volume attach {name} --host {host}")["nbd_uri"])
        return self.handles[name]

    def detach_volume(self, name):
        if self.handles.pop(name, None) is not None:
            self.cluster.run(f"volume detach {name}")

    def write_volume(self):
        name = self.draw_volume()
        handle, content = self.attach_volume(name), self.volumes[name]
        for _ in range(8):
            offset = self.random.randrange(0, len(content), 512)
            length = min(self.random.choice([512, 4 * KIB, 9 * KIB, 300 * KIB, 2 * MIB]),
                         len(content) - offset)
            is_zero = self.random.random() < 0.3
            data = bytes(length) if is_zero else self.random.randbytes(length)
            handle.zero(length, offset) if is_zero else handle.pwrite(data, offset)
            content[offset:offset + length] = data

    def create_snapshots(self):
        names = {f"{volume}@{self.make_name()}": bytes(self.volumes[volume])
                 for volume in sorted({self.draw_volume(), self.draw_volume()})}
        self.cluster.run(f"snapshot create {' '.join(names)}")
        self.snapshots |= names

    def delete_snapshot(self):
        name = self.draw_snapshot()
        try:
            self.cluster.run(f"snapshot delete {name}")
            del self.snapshots[name]
        except CommandError as error:
            assert "has clones" in str(error)

    def clone_snapshot(self):
        parent, name = self.draw_snapshot(), self.make_name()
        if len(self.volumes) < MAX_VOLUME_COUNT:
            content = self.snapshots[parent] + bytes(self.random.choice([0, 512, MIB]))
            self.cluster.run(f"volume clone {parent} {name} --size {len(content)}")
            self.volumes[name] = bytearray(content)

    def flatten_volume(self):
        self.cluster.run(f"volume flatten {self.draw_volume()}")

    def resize_volume(self):
        name = self.draw_volume()
        self.detach_volume(name)
        self.volumes[name] += bytes(self.random.choice([512, MIB]))
        self.cluster.run(f"volume resize {name} --size {len(self.volumes[name])}")

    def roll_back_volume(self):
        snapshot = self.draw_snapshot()
        name = snapshot.split("@")[0]
        self.detach_volume(name)
        self.cluster.run(f"volume rollback {snapshot}")
        self.volumes[name] = bytearray(
            self.snapshots[snapshot].ljust(len(self.volumes[name]), b"\0"))

    def migrate_volume(self):
        name = self.draw_volume()
        self.attach_volume(name)
        host = self.random.choice(self.hosts)
        self.handles[name] = connect_nbd(
            self.cluster.run(f"volume migrate {name} --to {host}")["nbd_uri"])

    def restart_host(self):
        host = self.random.choice(self.hosts)
        for name in list(self.handles):
            self.detach_volume(name)
        self.cluster.kill(host)
        self.cluster.restart(host)

    def check_snapshot(self, name, expected):
        host = self.random.choice(self.hosts)
        handle = connect_nbd(self.cluster.run(f"snapshot attach {name} --host {host}")["nbd_uri"])
        is_equal = handle.pread(handle.get_size(), 0) == expected
        assert is_equal, name
        self.cluster.run(f"snapshot detach {name} --host {host}")

    def check_streams(self):
        volume, copy, since = self.draw_snapshot().split("@")[0], self.make_name(), ""
        for name, expected in self.snapshots.items():
            if name.startswith(f"{volume}@"):
                receive_snapshot(self.cluster, send_snapshot(self.cluster, f"{name} {since}"), copy)
                self.check_snapshot(name.replace(volume, copy, 1), expected)
                since = f"--since {name.split('@')[1]}"
        self.cluster.run(f"volume delete {copy}")

    def check_everything(self):
        for name, expected in self.snapshots.items():
            self.check_snapshot(name, expected)
        for name, expected in self.volumes.items():
            is_equal = self.attach_volume(name).pread(len(expected), 0) == expected
            assert is_equal, name

    def run_step(self):
        step = self.random.choice([
            *4 * [self.write_volume], *3 * [self.create_snapshots], *2 * [self.clone_snapshot],
            self.delete_snapshot, self.flatten_volume, self.resize_volume, self.roll_back_volume,
            self.migrate_volume, self.restart_host, self.check_streams])
        print(step.__name__)
        step()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_commands_match_the_model(cluster, seed):
    model = Model(cluster, seed)
    for _ in range(STEP_COUNT):
        model.run_step()
    model.check_everything()
