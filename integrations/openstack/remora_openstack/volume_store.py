"""Cinder's volumes, snapshots and cached images in a remora cluster. Imports nothing of OpenStack.

Every method can be repeated after a lost reply or a crash. Cinder's names contain a UUID, so an
object that already exists is the result of an earlier attempt.

Cinder may delete a snapshot or a volume that has clones, and remora may not. Such an object stays
until its last clone is deleted. Only a record of its deletion makes it garbage, never the absence
of a record, so an outdated Cinder database loses no data.
"""

import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

from remora_openstack.cli import Cli, CommandError, Json

GIB = 2**30
COPY_COUNT = 3
STATE_LABEL_KEY = "cinder.state"  # Its value is live, deleted or image.
CLONE_SOURCE_PREFIX = "clone-"  # Of the snapshot that is taken only to clone a volume.
IMAGE_SNAPSHOT_NAME = "base"
# A new clone with this many ancestors is flattened, which keeps chains within remora's limit.
MAX_ANCESTOR_COUNT = 8
# A younger snapshot without a clone may belong to a call in progress.
CLONE_SOURCE_LIFETIME_S = 3600
EXISTS = ("already_exists",)
MISSING = ("not_found",)


@dataclass(frozen=True)
class VolumeSpec:
    name: str
    size_gib: int
    labels: Mapping[str, str]
    iops: int = 0  # Zero is unlimited, also in the next field.
    bytes_per_second: int = 0


class VolumeStore:
    def __init__(self, cli: Cli, host: str, is_snapshot_deleted: Callable[[str], bool],
                 lock_image: Callable[[str], AbstractContextManager[object]]) -> None:
        """`host` is the remora host of this machine. The callables take remora's names."""
        self._cli = cli
        self._host = host
        self._is_snapshot_deleted = is_snapshot_deleted
        self._lock_image = lock_image

    def find_volume(self, name: str) -> Json:
        """Returns {} if the volume does not exist."""
        return self._cli.run_command("volume", "show", name, ignored_codes=MISSING)

    def create_volume(self, spec: VolumeSpec) -> None:
        self._cli.run_command("volume", "create", *format_spec(spec), ignored_codes=EXISTS)

    def update_settings(self, spec: VolumeSpec) -> None:
        self._cli.run_command("volume", "label", spec.name, *format_labels(spec))
        self._cli.run_command("volume", "limit", spec.name, *format_limits(spec))

    def resize_volume(self, name: str, size_gib: int) -> None:
        self._cli.run_command("volume", "resize", name, f"--size={size_gib}GiB")

    def create_snapshots(self, snapshots: Sequence[str]) -> None:
        """Takes all VOLUME@NAME at one instant, or none."""
        self._cli.run_command("snapshot", "create", *snapshots, ignored_codes=EXISTS)

    def roll_back_volume(self, snapshot: str) -> None:
        self._cli.run_command("volume", "rollback", snapshot)

    def clone_snapshot(self, snapshot: str, spec: VolumeSpec) -> None:
        clone = self._create_clone(snapshot, spec)
        if len(list(self._list_ancestors(clone))) >= MAX_ANCESTOR_COUNT:
            self._cli.run_command("volume", "flatten", spec.name)

    def clone_volumes(self, specs_by_source: Mapping[str, VolumeSpec]) -> None:
        """The clones have their sources' content of one instant."""
        specs = {f"{source}@{CLONE_SOURCE_PREFIX}{spec.name}": spec
                 for source, spec in specs_by_source.items()}
        self.create_snapshots(list(specs))
        for snapshot, spec in specs.items():
            self.clone_snapshot(snapshot, spec)

    def clone_image(self, image_id: str, spec: VolumeSpec,
                    fetch_image: Callable[[], AbstractContextManager[str]]) -> None:
        """`fetch_image` provides the path of a raw image. It runs unless the image is cached."""
        name = f"image-{image_id}"
        snapshot = f"{name}@{IMAGE_SNAPSHOT_NAME}"
        with self._lock_image(name):
            if self._create_clone(snapshot, spec, MISSING):
                return
            self._remove_incomplete_image(name)
            with fetch_image() as path:
                self._cli.run_command_once("volume", "import", name, path, "--format=raw",
                                           f"--host={self._host}")
            self._cli.run_command("volume", "label", name, f"{STATE_LABEL_KEY}=image")
            self.create_snapshots([snapshot])
            self._create_clone(snapshot, spec)

    def write_image(self, name: str, raw_path: str) -> None:
        self._cli.run_command_once("volume", "restore", name, raw_path, "--format=raw",
                                   "--overwrite", f"--host={self._host}")

    def read_image(self, name: str, raw_path: str) -> None:
        self._cli.run_command("volume", "export", name, raw_path, "--format=raw", "--overwrite")

    def connect_host(self, name: str, host: str, connected_hosts: Sequence[str]) -> None:
        """Lets the libvirt hook of `host` use a detached volume. Takes nothing from an owner.

        `connected_hosts` has the host of each of Cinder's connections to the volume. Another host
        means a live migration, which the hook prepares.
        """
        if not set(connected_hosts) <= {host}:
            return
        try:
            self._cli.run_command("volume", "attach", name, f"--host={host}")
        except CommandError as error:
            # After a transient error, an owner may be the result of this unfinished command.
            if (error.code != "failed_precondition"
                    or self._cli.run_command("volume", "show", name)["owner"] is None):
                raise

    def disconnect_host(self, name: str, host: str, connected_hosts: Sequence[str]) -> None:
        """Fences the host of the last connection, as in an evacuation.

        During a live migration, either host may own the volume on behalf of the other, so only
        their hooks can tell which one must lose it.
        """
        if list(connected_hosts) in ([], [host]):
            self.fence_volume(name, host)

    def fence_volume(self, name: str, host: str | None) -> None:
        """Ends the access of `host`, or of any host, even if it does not answer."""
        options = [f"--host={host}"] if host else []
        self._cli.run_command("volume", "detach", name, "--force", *options, ignored_codes=MISSING)

    def delete_snapshot(self, snapshot: str) -> None:
        """Leaves a snapshot that has clones to the garbage collection."""
        volume_name, _, name = snapshot.partition("@")
        for entry in self._list_snapshots(volume_name):
            if entry["name"] == name:
                self._delete_unless_cloned(entry)

    def delete_volume(self, name: str) -> None:
        """Also deletes the ancestors that only this volume needed."""
        volume = self.find_volume(name)
        if not volume:
            return
        if volume["owner"] is not None:
            raise CommandError(("volume", "delete", name), "failed_precondition",
                               f"the volume is attached to host {volume['owner']}")
        ancestors = list(self._list_ancestors(volume))
        if not self._delete_with_snapshots(name):
            self._cli.run_command("volume", "label", name, f"{STATE_LABEL_KEY}=deleted")
            return
        for ancestor in ancestors:
            if not self._collect_volume(ancestor, f"{CLONE_SOURCE_PREFIX}{name}"):
                break
            name = ancestor["name"]

    def collect_garbage(self, image_lifetime_s: float) -> None:
        """Deletes a cached image that has no clone and is older than `image_lifetime_s`."""
        snapshots = self._cli.run_command("snapshot", "list")["snapshots"]
        retained_names = {entry["volume"] for entry in snapshots if entry["clone_count"] > 0}
        unused_snapshots = {entry["volume"]: entry for entry in snapshots
                            if entry["clone_count"] == 0}
        for volume in self._cli.run_command(
                "volume", "list", f"--label={STATE_LABEL_KEY}")["volumes"]:
            name, state = volume["name"], volume["labels"][STATE_LABEL_KEY]
            if state == "image":
                if (name in unused_snapshots
                        and get_age_s(unused_snapshots[name]) >= image_lifetime_s):
                    with self._lock_image(name):
                        self._delete_with_snapshots(name)
            elif name in unused_snapshots or (state == "deleted" and name not in retained_names):
                self._collect_volume(volume)

    def get_capacity(self) -> Json:
        """Returns Cinder's statistics, in GiB of volume data."""
        status = self._cli.run_command("status")
        unit_bytes = COPY_COUNT * GIB
        free_bytes = max(status["capacity_bytes"] - status["live_bytes"], 0)
        return {"total_capacity_gb": round(status["capacity_bytes"] / unit_bytes, 2),
                "free_capacity_gb": round(free_bytes / unit_bytes, 2),
                "provisioned_capacity_gb": round(status["provisioned_bytes"] / unit_bytes, 2),
                "total_volumes": status["volume_count"]}

    def _list_snapshots(self, name: str) -> list[Json]:
        output = self._cli.run_command("snapshot", "list", name, ignored_codes=MISSING)
        return list(output.get("snapshots", []))

    def _create_clone(self, snapshot: str, spec: VolumeSpec,
                      ignored_codes: Sequence[str] = ()) -> Json:
        return (self._cli.run_command("volume", "clone", snapshot, *format_spec(spec),
                                      ignored_codes=(*EXISTS, *ignored_codes))
                or self.find_volume(spec.name))

    def _list_ancestors(self, volume: Json) -> Iterator[Json]:
        while volume.get("parent") and (volume := self.find_volume(
                volume["parent"].partition("@")[0])):
            yield volume

    def _remove_incomplete_image(self, name: str) -> None:
        """A killed import leaves its volume attached."""
        if self.find_volume(name):
            self.fence_volume(name, None)
            self._cli.run_command("volume", "delete", name, ignored_codes=MISSING)

    def _delete_unless_cloned(self, snapshot: Json) -> bool:
        if snapshot["clone_count"] == 0:
            self._cli.run_command("snapshot", "delete", f"{snapshot['volume']}@{snapshot['name']}",
                                  ignored_codes=MISSING)
        return bool(snapshot["clone_count"] == 0)

    def _delete_with_snapshots(self, name: str) -> bool:
        """Returns false if a clone still needs the volume."""
        if not all([self._delete_unless_cloned(entry) for entry in self._list_snapshots(name)]):
            return False
        self._cli.run_command("volume", "delete", name, ignored_codes=MISSING)
        return True

    def _collect_volume(self, volume: Json, unused_snapshot_name: str = "") -> bool:
        """Deletes the volume's garbage. Returns true if that included the volume."""
        state = volume["labels"].get(STATE_LABEL_KEY)
        if state == "deleted":
            return self._delete_with_snapshots(volume["name"])
        for entry in self._list_snapshots(volume["name"]) if state == "live" else []:
            if entry["name"].startswith(CLONE_SOURCE_PREFIX):
                is_garbage = (entry["name"] == unused_snapshot_name
                              or get_age_s(entry) > CLONE_SOURCE_LIFETIME_S)
            else:
                is_garbage = entry["clone_count"] == 0 and self._is_snapshot_deleted(entry["name"])
            if is_garbage:
                self._delete_unless_cloned(entry)
        return False


def format_spec(spec: VolumeSpec) -> list[str]:
    return [spec.name, f"--size={spec.size_gib}GiB", *format_limits(spec),
            *(f"--label={label}" for label in format_labels(spec))]


def format_limits(spec: VolumeSpec) -> list[str]:
    return [f"--iops={spec.iops}", f"--bandwidth={spec.bytes_per_second}"]


def format_labels(spec: VolumeSpec) -> list[str]:
    return [f"{key}={value}" for key, value in {**spec.labels, STATE_LABEL_KEY: "live"}.items()]


def get_age_s(snapshot: Json) -> float:
    return float(time.time() - snapshot["unix_time_us"] / 1e6)
