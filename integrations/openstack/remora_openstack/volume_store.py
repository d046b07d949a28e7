"""Cinder's volumes, snapshots and cached images in a remora cluster. Imports nothing of OpenStack.

Every method can be repeated after a lost reply or a crash. Cinder's names contain a UUID, so an
object that already exists is the result of an earlier attempt. The caller serializes the calls that
connect, disconnect, overwrite or delete one volume.
"""

import itertools
import os
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace

from remora_openstack import attachments
from remora_openstack.cli import (EXISTS, MISSING, Cli, CommandError, Json, log_command_error,
                                  retry_transient_errors)
from remora_openstack.deletions import (CLONE_SOURCE_PREFIX, STATE_LABEL_KEY, Deletions,
                                        compute_digest, format_snapshot_name, get_age_s)

GIB = 2**30
COPY_COUNT = 3
IMAGE_SNAPSHOT_NAME = "base"
IMPORT_HOST_LABEL_KEY = "cinder.import-host"
IMPORT_TIME_LABEL_KEY = "cinder.import-time"  # In seconds since the epoch.
# Another machine's lock may be local to it, so a younger import of that machine may be running.
MAX_IMPORT_DURATION_S = 86400
# Glance's fields that determine an image's raw content. A tenant can choose a purged image's id,
# and state any hash for an image at an external location, but cannot choose `created_at`.
IMAGE_IDENTITY_KEYS = ("id", "created_at", "os_hash_algo", "os_hash_value", "checksum", "size",
                       "disk_format", "container_format")
# A new clone with this many ancestors is flattened, which keeps chains within remora's limit.
MAX_ANCESTOR_COUNT = 8


@dataclass(frozen=True)
class VolumeSpec:
    name: str
    size_gib: int
    labels: Mapping[str, str]
    iops: int = 0  # Zero is unlimited, also in the next field.
    bytes_per_second: int = 0


class VolumeStore:
    def __init__(self, cli: Cli, host: str, has_database_row: Callable[[str], bool],
                 lock_image: Callable[[str], AbstractContextManager[object]]) -> None:
        """`host` is the remora host of this machine. The callables take remora's names."""
        self._cli = cli
        self._host = host
        self._deletions = Deletions(cli, has_database_row)
        self._lock_image = lock_image

    def find_volume(self, name: str) -> Json:
        """Returns {} if the volume does not exist."""
        return self._cli.find_volume(name)

    def create_volume(self, spec: VolumeSpec) -> None:
        self._cli.run_command("volume", "create", *format_spec(spec), ignored_codes=EXISTS)

    def update_settings(self, spec: VolumeSpec) -> None:
        self._cli.run_command("volume", "label", spec.name, *format_labels(spec))
        self._cli.run_command("volume", "limit", spec.name, *format_limits(spec))

    def change_project(self, name: str, project_id: str) -> None:
        self._cli.run_command("volume", "label", name, f"project={project_id}",
                              f"{STATE_LABEL_KEY}=live")

    def resize_volume(self, name: str, size_gib: int) -> None:
        """A resize that Cinder has not recorded may have left the volume above `size_gib`."""
        volume = self._deletions.cancel_volume_deletion(name)
        size_bytes = max(size_gib * GIB, volume["size_bytes"])
        self._cli.run_command("volume", "resize", name, f"--size={size_bytes}")

    def create_snapshots(self, snapshots: Sequence[str]) -> None:
        """Takes all VOLUME@NAME at one instant, or none."""
        for snapshot in snapshots:
            self._deletions.cancel_volume_deletion(snapshot.partition("@")[0])
        attempt_indexes = itertools.count()

        def run_attempt() -> Json:
            # A failed attempt may have left snapshots that a loss of etcd's data would remove.
            for snapshot in snapshots if next(attempt_indexes) > 0 else []:
                self._cli.run_command_once("snapshot", "delete", snapshot, ignored_codes=MISSING)
            return self._cli.run_command_once("snapshot", "create", *snapshots,
                                              ignored_codes=EXISTS)
        retry_transient_errors(run_attempt)

    def roll_back_volume(self, snapshot: str) -> None:
        self._deletions.cancel_snapshot_deletion(snapshot)
        attachments.run_transfer(self._cli, snapshot.partition("@")[0],
                                 "volume", "rollback", snapshot)

    def clone_snapshot(self, snapshot: str, spec: VolumeSpec) -> None:
        self._deletions.cancel_snapshot_deletion(snapshot)
        self._flatten_long_chain(self._create_sized_clone(snapshot, spec))

    def clone_volumes(self, specs_by_source: Mapping[str, VolumeSpec]) -> None:
        """The clones have their sources' content of one instant."""
        specs = {f"{source}@{CLONE_SOURCE_PREFIX}{spec.name}": spec
                 for source, spec in specs_by_source.items()}
        self.create_snapshots(list(specs))
        # A snapshot without a clone could expire during a flatten.
        for clone in [self._create_sized_clone(snapshot, spec) for snapshot, spec in specs.items()]:
            self._flatten_long_chain(clone)

    def make_image_key(self, image: Json) -> str | None:
        """`image` is Glance's description. Returns None if that does not determine the content.

        Each machine has its own keys, because `lock_image` may be local to it.
        """
        if not (image.get("os_hash_value") or image.get("checksum")):
            return None
        identity = [self._host, *(str(image.get(key)) for key in IMAGE_IDENTITY_KEYS)]
        return f"{image['id']}-{compute_digest(repr(identity))}"

    def clone_image(self, image_key: str, spec: VolumeSpec,
                    fetch_image: Callable[[], AbstractContextManager[str]]) -> None:
        """`fetch_image` provides the path of a raw image. It runs unless the image is cached."""
        name = f"image-{image_key}"
        snapshot = f"{name}@{IMAGE_SNAPSHOT_NAME}"
        with self._lock_image(name):
            if self._create_clone(snapshot, spec, MISSING):
                return
            self._remove_incomplete_image(name)
            with fetch_image() as path:
                # Unlike `volume import`, this labels the volume from the start.
                retry_transient_errors(lambda: self._cli.run_host_command_once(
                    "volume", "create", name, f"--size={os.path.getsize(path)}",
                    f"--host={self._host}", f"--label={STATE_LABEL_KEY}=image",
                    f"--label={IMPORT_HOST_LABEL_KEY}={self._host}",
                    f"--label={IMPORT_TIME_LABEL_KEY}={int(time.time())}", ignored_codes=EXISTS))
                self.write_image(name, path)
            self.create_snapshots([snapshot])
            self._create_clone(snapshot, spec)

    def write_image(self, name: str, raw_path: str) -> None:
        self._deletions.cancel_volume_deletion(name)
        attachments.run_transfer(self._cli, name, "volume", "restore", name, raw_path,
                                 "--format=raw", "--overwrite", f"--host={self._host}")

    def read_image(self, name: str, raw_path: str) -> None:
        self._deletions.cancel_volume_deletion(name)
        self._cli.run_command("volume", "export", name, raw_path, "--format=raw", "--overwrite")

    def connect_host(self, name: str, host: str, connected_hosts: Sequence[str],
                     record_connection: Callable[[], None] = lambda: None) -> None:
        """Lets the libvirt hook of `host` use a detached volume. Takes nothing from a guest.

        `connected_hosts` has the host of each of Cinder's connections to the volume. Another host
        means a live migration, which the hook prepares. `record_connection` precedes the attach.
        """
        if not set(connected_hosts) <= {host}:
            return
        volume = self._deletions.cancel_volume_deletion(name)
        if volume["is_importing"]:
            raise CommandError(("volume", "attach", name), "failed_precondition",
                               "a revert or reimage of the volume has not finished; repeat it")
        attachments.remove_transfer_attachment(self._cli, volume)
        record_connection()

        def run_attempt() -> Json:
            try:
                return self._cli.run_host_command_once("volume", "attach", name, f"--host={host}")
            except CommandError as error:
                # After a transient error, an owner may be the result of this unfinished command.
                if (error.code != "failed_precondition"
                        or self._cli.run_command("volume", "show", name)["owner"] is None):
                    raise
                return {}
        retry_transient_errors(run_attempt)

    def disconnect_host(self, name: str, host: str, connected_hosts: Sequence[str]) -> None:
        attachments.disconnect_host(self._cli, name, host, connected_hosts)

    def fence_volume(self, name: str, host: str | None) -> None:
        attachments.fence_volume(self._cli, name, host)

    def unmanage_volume(self, name: str) -> None:
        if self.find_volume(name):
            self._deletions.cancel_volume_deletion(name)

    def unmanage_snapshot(self, snapshot: str) -> None:
        if self.find_volume(snapshot.partition("@")[0]):
            self._deletions.unmanage_snapshot(snapshot)

    def delete_snapshot(self, snapshot: str) -> None:
        self._deletions.delete_snapshot(snapshot)

    def delete_volume(self, name: str) -> None:
        self._deletions.delete_volume(name)

    def collect_garbage(self, image_lifetime_s: float) -> None:
        """Also deletes a cached image that has no clone and is older than `image_lifetime_s`."""
        snapshots = self._cli.run_command("snapshot", "list")["snapshots"]
        volumes = self._cli.run_command("volume", "list", f"--label={STATE_LABEL_KEY}")["volumes"]
        self._deletions.collect_garbage(volumes, snapshots)
        retained_names = {entry["volume"] for entry in snapshots if entry["clone_count"] > 0}
        for volume in volumes:
            name = volume["name"]
            if volume["labels"][STATE_LABEL_KEY] == "image" and name not in retained_names:
                with log_command_error(f"collect the cached image {name}"), self._lock_image(name):
                    self._collect_image(volume, image_lifetime_s)

    def get_capacity(self) -> Json:
        """Returns Cinder's statistics, in GiB of volume data."""
        status = self._cli.run_command("status")
        unit_bytes = COPY_COUNT * GIB
        free_bytes = max(status["capacity_bytes"] - status["live_bytes"], 0)
        return {"total_capacity_gb": round(status["capacity_bytes"] / unit_bytes, 2),
                "free_capacity_gb": round(free_bytes / unit_bytes, 2),
                "provisioned_capacity_gb": round(status["provisioned_bytes"] / unit_bytes, 2),
                "total_volumes": status["volume_count"]}

    def _create_clone(self, snapshot: str, spec: VolumeSpec,
                      ignored_codes: Sequence[str] = ()) -> Json:
        return (self._cli.run_command("volume", "clone", snapshot, *format_spec(spec),
                                      ignored_codes=(*EXISTS, *ignored_codes))
                or self.find_volume(spec.name))

    def _create_sized_clone(self, snapshot: str, spec: VolumeSpec) -> Json:
        """After a resize that Cinder has not recorded, `snapshot` may exceed `spec.size_gib`."""
        if clone := self._create_clone(snapshot, spec, ignored_codes=("invalid_argument",)):
            return clone
        for entry in self._cli.list_snapshots(snapshot.partition("@")[0]):
            if format_snapshot_name(entry) == snapshot:
                spec = replace(spec, size_gib=max(spec.size_gib, -(-entry["size_bytes"] // GIB)))
        return self._create_clone(snapshot, spec)

    def _flatten_long_chain(self, clone: Json) -> None:
        if len(list(self._cli.list_ancestors(clone))) >= MAX_ANCESTOR_COUNT:
            self._cli.run_command("volume", "flatten", clone["name"])

    def _remove_incomplete_image(self, name: str) -> None:
        """A killed import leaves its volume attached."""
        if self.find_volume(name):
            self.fence_volume(name, None)
            self._cli.run_command("volume", "delete", name, ignored_codes=MISSING)

    def _collect_image(self, volume: Json, lifetime_s: float) -> None:
        name, labels = volume["name"], volume["labels"]
        if snapshots := self._cli.list_snapshots(name):
            if all(entry["clone_count"] == 0 and get_age_s(entry) >= lifetime_s
                   for entry in snapshots):
                self._cli.run_command("volume", "delete", name, ignored_codes=MISSING)
        elif (labels.get(IMPORT_HOST_LABEL_KEY) == self._host
              or time.time() - int(labels.get(IMPORT_TIME_LABEL_KEY, 0)) > MAX_IMPORT_DURATION_S):
            self._remove_incomplete_image(name)


def format_spec(spec: VolumeSpec) -> list[str]:
    return [spec.name, f"--size={spec.size_gib}GiB", *format_limits(spec),
            *(f"--label={label}" for label in format_labels(spec))]


def format_limits(spec: VolumeSpec) -> list[str]:
    return [f"--iops={spec.iops}", f"--bandwidth={spec.bytes_per_second}"]


def format_labels(spec: VolumeSpec) -> list[str]:
    return [f"{key}={value}" for key, value in {**spec.labels, STATE_LABEL_KEY: "live"}.items()]
