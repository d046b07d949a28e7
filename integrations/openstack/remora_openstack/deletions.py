"""Deletes Cinder's volumes and snapshots, or records their deletion while a clone needs them.

An object is garbage only if remora has the driver's record of its deletion, and Cinder's database
has no row for it. Each use removes the record, because a restored database offers the object again.

A volume's record is a label. Snapshots have no labels, and 128 records do not fit in those of their
volume, so a snapshot's record is a marker: an empty volume whose label names the snapshot.
"""

import hashlib
import re
import time
from collections.abc import Callable, Sequence

from remora_openstack.attachments import ensure_detached
from remora_openstack.cli import EXISTS, LOG, MISSING, Cli, CommandError, Json, log_command_error

STATE_LABEL_KEY = "cinder.state"  # Its value is live, deleted, image or marker.
SNAPSHOT_LABEL_KEY = "cinder.snapshot"  # Of a marker. Its value is VOLUME@NAME.
UNMANAGED_LABEL_KEY = "cinder.unmanaged"  # Of a volume whose deletion must keep its snapshots.
UUID_PATTERN = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
CLONE_SOURCE_PREFIX = "clone-"  # Of the snapshot that is taken only to clone a volume.
# A younger snapshot without a clone may belong to a call in progress.
CLONE_SOURCE_LIFETIME_S = 3600


class Deletions:
    def __init__(self, cli: Cli, has_database_row: Callable[[str], bool]) -> None:
        """`has_database_row` takes VOLUME or VOLUME@NAME, and ignores a row that is deleted."""
        self._cli = cli
        self._has_database_row = has_database_row

    def cancel_volume_deletion(self, name: str) -> Json:
        """Precedes each use of the volume. Returns its status."""
        volume = self._cli.run_command("volume", "show", name)
        if volume["labels"].get(STATE_LABEL_KEY) == "deleted":
            self._cli.run_command("volume", "label", name, f"{STATE_LABEL_KEY}=live")
        return volume

    def cancel_snapshot_deletion(self, snapshot: str) -> None:
        """Precedes each use of the snapshot."""
        self.cancel_volume_deletion(snapshot.partition("@")[0])
        self._delete_marker(snapshot)

    def unmanage_snapshot(self, snapshot: str) -> None:
        self.cancel_snapshot_deletion(snapshot)
        self._cli.run_command("volume", "label", snapshot.partition("@")[0],
                              f"{UNMANAGED_LABEL_KEY}=snapshots")

    def delete_snapshot(self, snapshot: str) -> None:
        for entry in self._cli.list_snapshots(snapshot.partition("@")[0]):
            if format_snapshot_name(entry) == snapshot and not self._try_snapshot_deletion(entry):
                self._create_marker(snapshot)

    def delete_volume(self, name: str) -> None:
        """Also deletes the ancestors that only this volume needed."""
        volume = self._cli.find_volume(name)
        if not volume:
            return
        ensure_detached(self._cli, volume)
        ancestors = list(self._cli.list_ancestors(volume))
        if not self._delete_garbage(volume, is_deleted=True):
            self._cli.run_command("volume", "label", name, f"{STATE_LABEL_KEY}=deleted")
            return
        with log_command_error(f"delete the ancestors of volume {name}"):
            for ancestor in ancestors:
                if not self._collect_volume(ancestor, f"{CLONE_SOURCE_PREFIX}{name}"):
                    break
                name = ancestor["name"]

    def collect_garbage(self, volumes: Sequence[Json], snapshots: Sequence[Json]) -> None:
        """The lists only select the candidates, so they may be outdated."""
        unused = [entry for entry in snapshots if entry["clone_count"] == 0]
        cloned = [entry for entry in snapshots if entry["clone_count"] > 0]
        cloned_snapshots = set(map(format_snapshot_name, cloned))
        retained_names = {entry["volume"] for entry in cloned} - {e["volume"] for e in unused}
        candidates = {entry["volume"] for entry in unused if is_expired_clone_source(entry)}
        for volume in volumes:
            name, labels = volume["name"], volume["labels"]
            state = labels[STATE_LABEL_KEY]
            with log_command_error(f"collect the garbage of volume {name}"):
                if state == "marker" and labels[SNAPSHOT_LABEL_KEY] not in cloned_snapshots:
                    self._collect_snapshot(labels[SNAPSHOT_LABEL_KEY])
                elif name in candidates or (state == "deleted" and name not in retained_names):
                    self._collect_volume(volume)

    def _collect_volume(self, volume: Json, unused_snapshot_name: str = "") -> bool:
        """Deletes the volume's garbage. Returns true if that included the volume."""
        state = volume["labels"].get(STATE_LABEL_KEY)
        if state not in ("live", "deleted"):
            return False
        is_deleted = False
        # A use needs a row. So the label, which is read after the row, reflects every use.
        if state == "deleted" and not self._has_database_row(volume["name"]):
            volume = self._cli.find_volume(volume["name"])
            if not volume:
                return True
            is_deleted = volume["labels"].get(STATE_LABEL_KEY) == "deleted" and not volume["owner"]
        return self._delete_garbage(volume, is_deleted, unused_snapshot_name)

    def _delete_garbage(self, volume: Json, is_deleted: bool,
                        unused_snapshot_name: str = "") -> bool:
        """Returns true if it has deleted the volume, which requires `is_deleted`."""
        name = volume["name"]
        marked_snapshots = self._list_marked_snapshots(name)
        deletes_all = is_deleted and UNMANAGED_LABEL_KEY not in volume["labels"]
        snapshots = self._cli.list_snapshots(name)
        garbage = [entry for entry in snapshots if entry["clone_count"] == 0 and (
            deletes_all or entry["name"] == unused_snapshot_name or is_expired_clone_source(entry)
            or (format_snapshot_name(entry) in marked_snapshots
                and self._is_snapshot_deleted(format_snapshot_name(entry))))]
        deletes_volume = is_deleted and garbage == snapshots
        if deletes_volume:  # Unlike `snapshot delete`, this accepts an unfinished rollback.
            self._cli.run_command("volume", "delete", name, ignored_codes=MISSING)
        else:
            garbage = [entry for entry in garbage if self._try_snapshot_deletion(entry)]
        for snapshot in marked_snapshots.intersection(map(format_snapshot_name, garbage)):
            self._delete_marker(snapshot)
        return deletes_volume

    def _collect_snapshot(self, snapshot: str) -> None:
        if all(self._is_snapshot_deleted(snapshot) and self._try_snapshot_deletion(entry)
               for entry in self._cli.list_snapshots(snapshot.partition("@")[0])
               if format_snapshot_name(entry) == snapshot):
            self._delete_marker(snapshot)

    def _is_snapshot_deleted(self, snapshot: str) -> bool:
        """Reads the marker after the row, as `_collect_volume` does with the label."""
        return (not self._has_database_row(snapshot)
                and bool(self._cli.find_volume(make_marker_name(snapshot))))

    def _try_snapshot_deletion(self, snapshot: Json) -> bool:
        """Returns false if a clone, an attachment or an unfinished rollback needs the snapshot."""
        if snapshot["clone_count"] > 0:
            return False
        try:
            self._cli.run_command("snapshot", "delete", format_snapshot_name(snapshot),
                                  ignored_codes=MISSING)
        except CommandError as error:
            if error.code != "failed_precondition":
                raise
            LOG.warning("The deletion is deferred: %s", error)
            return False
        return True

    def _create_marker(self, snapshot: str) -> None:
        try:
            self._cli.run_command("volume", "create", make_marker_name(snapshot), "--size=512",
                                  f"--label={STATE_LABEL_KEY}=marker",
                                  f"--label={SNAPSHOT_LABEL_KEY}={snapshot}", ignored_codes=EXISTS)
        except CommandError as error:
            # A refusal would prevent the cascading deletions that free a full cluster's space.
            if error.code != "resource_exhausted":
                raise
            LOG.warning("Snapshot %s stays until its volume is deleted: %s", snapshot, error)

    def _delete_marker(self, snapshot: str) -> None:
        self._cli.run_command("volume", "delete", make_marker_name(snapshot), ignored_codes=MISSING)

    def _list_marked_snapshots(self, name: str) -> set[str]:
        markers = self._cli.run_command("volume", "list", f"--prefix={make_marker_prefix(name)}")
        return {marker["labels"][SNAPSHOT_LABEL_KEY] for marker in markers["volumes"]}


def compute_digest(text: str) -> str:
    """Returns 20 hexadecimal digits, so that a name has at most remora's 63 characters."""
    return hashlib.sha256(text.encode()).hexdigest()[:20]


def make_marker_prefix(volume_name: str) -> str:
    return f"deletion-{compute_digest(volume_name)}-"


def make_marker_name(snapshot: str) -> str:
    return make_marker_prefix(snapshot.partition("@")[0]) + compute_digest(snapshot)


def format_snapshot_name(snapshot: Json) -> str:
    return f"{snapshot['volume']}@{snapshot['name']}"


def get_age_s(snapshot: Json) -> float:
    return float(time.time() - snapshot["unix_time_us"] / 1e6)


def is_expired_clone_source(snapshot: Json) -> bool:
    """An operator's snapshot may have the prefix too, but not the UUID of a Cinder volume."""
    return (bool(re.match(f"{CLONE_SOURCE_PREFIX}.*{UUID_PATTERN}", snapshot["name"]))
            and get_age_s(snapshot) > CLONE_SOURCE_LIFETIME_S)
