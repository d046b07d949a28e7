"""`volume_driver = remora_openstack.cinder_driver.RemoraDriver`."""

import os
import re
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from cinder import context as cinder_context
from cinder import coordination, exception, objects
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_concurrency import lockutils
from oslo_config import cfg
from oslo_service import loopingcall

from remora_openstack.cli import Cli, CommandError, Json
from remora_openstack.deletions import UUID_PATTERN
from remora_openstack.volume_store import VolumeSpec, VolumeStore

GARBAGE_COLLECTION_INTERVAL_S = 600
CONNECTOR_HOST_KEY = "remora_host"  # nova_driver.py sets it.
CONNECTOR_ENDED_KEY = "remora_is_ended"  # Set once the driver has ended the connection.

OPTIONS = [
    cfg.StrOpt("remora_cluster_directory", default="/etc/cinder/remora",
               help="The output of `remora cluster issue client NAME --role volume-manager`."),
    cfg.StrOpt("remora_host", default="$host",
               help="The remora host of this machine, through which images are imported."),
    cfg.StrOpt("remora_frontend", default="nbd", choices=("nbd", "vhost-user"),
               help="How QEMU connects to this backend's volumes."),
    cfg.IntOpt("remora_image_lifetime", default=86400, min=0,
               help="The age in seconds from which a cached image without clones is deleted."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def format_snapshot(snapshot: Any) -> str:
    return f"{snapshot.volume_name}@{snapshot.name}"


def make_spec(volume: Any, type_id: str | None = None) -> VolumeSpec:
    if volume.encryption_key_id:
        raise exception.InvalidVolumeType(reason="remora does not support encrypted volume types")
    type_id = type_id or volume.volume_type_id
    qos = volume_types.get_volume_type_qos_specs(type_id)["qos_specs"] if type_id else None
    limits = qos["specs"] if qos and qos["consumer"] != "front-end" else {}
    return VolumeSpec(volume.name, volume.size, {"project": volume.project_id},
                      int(limits.get("total_iops_sec", 0)), int(limits.get("total_bytes_sec", 0)))


def has_database_row(name: str) -> bool:
    """`name` is VOLUME or VOLUME@NAME. A row whose deletion has begun does not count."""
    match = re.search(UUID_PATTERN, name.rpartition("@")[2])
    if not match:
        return False
    context = cinder_context.get_admin_context()
    if "@" in name:
        rows = list(objects.SnapshotList.get_all(context, {"id": match[0]}))
    else:  # After a migration, a volume's name has the id of another row.
        rows = [row for key in ("id", "_name_id")
                for row in objects.VolumeList.get_all(context, filters={key: match[0]})
                if row.name == name]
    return any(row.status != "deleting" for row in rows)


def lock_image(name: str) -> AbstractContextManager[object]:
    lock: AbstractContextManager[object] = coordination.COORDINATOR.get_lock(f"remora-{name}")
    return lock


def lock_volume(volume: Any) -> AbstractContextManager[object]:
    """One process serves a backend's volumes, so the lock is in memory."""
    lock: AbstractContextManager[object] = lockutils.lock(f"remora-{volume.id}")
    return lock


def list_attachments(volume: Any) -> list[Any]:
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(
        cinder_context.get_admin_context(), volume.id))


def list_connected_hosts(attachments: Sequence[Any]) -> list[str]:
    """Has an element for each of Cinder's attachments that has a connector."""
    return [entry.connector.get(CONNECTOR_HOST_KEY, "") for entry in attachments if entry.connector]


def record_connection(attachments: Sequence[Any], connector: Json) -> None:
    """Cinder stores this only after the driver has returned, and deletes an attachment without a
    connector without calling the driver. After a kill, the volume would thus stay attached."""
    if len(attachments) == 1 and attachments[0].attach_status == "reserved":
        attachments[0].connector, attachments[0].attach_status = connector, "attaching"
        attachments[0].save()


def record_disconnection(attachments: Sequence[Any], connector: Json) -> list[Any]:
    """Returns `attachments` without the other connections that have ended.

    Cinder deletes a row only after the driver has returned, so each of two concurrent calls finds
    the other's. Cinder does not name the attachment, so equal connectors are not marked.
    """
    remaining = [entry for entry in attachments if entry.connector and (
        entry.connector == connector or not entry.connector.get(CONNECTOR_ENDED_KEY))]
    matches = [entry for entry in remaining if entry.connector == connector]
    if len(remaining) > 1 and len(matches) == 1:
        matches[0].connector = {**connector, CONNECTOR_ENDED_KEY: True}
        matches[0].save()
    return remaining


def get_transfer_directory(backend: str) -> str:
    """`backend` is HOST@BACKEND. Cinder takes each name that ends with it for a file of its own."""
    return os.path.join(cfg.CONF.image_conversion_dir, f"{backend}.remora")


@contextmanager
def create_image_path(backend: str) -> Iterator[str]:
    """The path is in a temporary directory, which also gets the partial file of an export."""
    os.makedirs(get_transfer_directory(backend), exist_ok=True)
    with tempfile.TemporaryDirectory(dir=get_transfer_directory(backend)) as directory:
        yield os.path.join(directory, "image")


@contextmanager
def fetch_raw_image(backend: str, context: Any, image_service: Any, image_id: str,
                    volume: Any) -> Iterator[str]:
    with create_image_path(backend) as path:
        image_utils.fetch_to_raw(context, image_service, image_id, path, "1M", size=volume.size,
                                 run_as_root=False)
        os.truncate(path, -(-os.path.getsize(path) // 512) * 512)
        yield path


class RemoraDriver(driver.VolumeDriver):
    VERSION = "1.0.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._cli = Cli(self.configuration.remora_cluster_directory)
        self._store = VolumeStore(self._cli, self.configuration.remora_host, has_database_row,
                                  lock_image)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        # No transfer has started yet, so any file is from a killed process.
        shutil.rmtree(get_transfer_directory(self.host), ignore_errors=True)
        loopingcall.FixedIntervalLoopingCall(self._collect_garbage).start(
            GARBAGE_COLLECTION_INTERVAL_S, GARBAGE_COLLECTION_INTERVAL_S, stop_on_exception=False)

    def _collect_garbage(self) -> None:
        self._store.collect_garbage(self.configuration.remora_image_lifetime)

    def check_for_setup_error(self) -> None:
        self._cli.run_command("host", "list", self.configuration.remora_host)

    def _update_volume_stats(self) -> None:
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "remora",
            "vendor_name": "remora", "driver_version": self.VERSION, "storage_protocol": "remora",
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True, "QoS_support": True, "multiattach": False,
            "consistent_group_snapshot_enabled": True, "shared_targets": False,
            "online_extend_support": self.configuration.remora_frontend == "vhost-user",
            **self._store.get_capacity()}

    def create_volume(self, volume: Any) -> None:
        self._store.create_volume(make_spec(volume))

    def delete_volume(self, volume: Any) -> None:
        try:
            with lock_volume(volume):
                self._store.delete_volume(volume.name)
        except CommandError as error:
            if error.code != "failed_precondition":
                raise
            if self._store.find_volume(volume.name).get("owner") is None:
                raise
            raise exception.VolumeIsBusy(volume_name=volume.name) from error

    def unmanage(self, volume: Any) -> None:
        self._store.unmanage_volume(volume.name)

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._store.resize_volume(volume.name, new_size)

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        self._store.update_settings(make_spec(volume, new_type["id"]))
        return True

    def accept_transfer(self, context: Any, volume: Any, new_user: str, new_project: str) -> None:
        self._store.change_project(volume.name, new_project)

    def create_snapshot(self, snapshot: Any) -> None:
        self._store.create_snapshots([format_snapshot(snapshot)])

    def delete_snapshot(self, snapshot: Any) -> None:
        self._store.delete_snapshot(format_snapshot(snapshot))

    def unmanage_snapshot(self, snapshot: Any) -> None:
        self._store.unmanage_snapshot(format_snapshot(snapshot))

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        with lock_volume(volume):
            self._store.roll_back_volume(format_snapshot(snapshot))

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """An interrupted rollback is finished by its repetition."""
        return False

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._store.clone_snapshot(format_snapshot(snapshot), make_spec(volume))

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        self._store.clone_volumes({src_vref.name: make_spec(volume)})

    def create_group_snapshot(self, context: Any, group_snapshot: Any,
                              snapshots: Sequence[Any]) -> tuple[None, None]:
        if not volume_utils.is_group_a_cg_snapshot_type(group_snapshot):
            raise NotImplementedError  # Cinder then takes the snapshots one by one.
        if snapshots:
            self._store.create_snapshots([format_snapshot(snapshot) for snapshot in snapshots])
        return None, None

    def create_group_from_src(self, context: Any, group: Any, volumes: Sequence[Any],
                              group_snapshot: Any = None, snapshots: Any = None,
                              source_group: Any = None,
                              source_vols: Sequence[Any] | None = None) -> tuple[None, None]:
        if not source_vols or not volume_utils.is_group_a_cg_snapshot_type(group):
            raise NotImplementedError  # Cinder then clones the volumes or snapshots one by one.
        self._store.clone_volumes({source.name: make_spec(volume)
                                   for source, volume in zip(source_vols, volumes)})
        return None, None

    def clone_image(self, context: Any, volume: Any, image_location: Any, image_meta: Json,
                    image_service: Any) -> tuple[None, bool]:
        image_key = self._store.make_image_key(image_meta)
        if image_key is None or "img_signature" in image_meta.get("properties", {}):
            return None, False  # Cinder verifies a signature only in its own download.
        self._store.clone_image(
            image_key, make_spec(volume),
            lambda: fetch_raw_image(self.host, context, image_service, image_meta["id"], volume))
        return None, True

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str,
                             **options: Any) -> None:
        with (fetch_raw_image(self.host, context, image_service, image_id, volume) as path,
              lock_volume(volume)):
            self._store.write_image(volume.name, path)

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any,
                             image_meta: Json) -> None:
        with create_image_path(self.host) as path:
            self._store.read_image(volume.name, path)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume,
                                       run_as_root=False)

    def validate_connector(self, connector: Json) -> None:
        if CONNECTOR_HOST_KEY not in connector:
            raise exception.InvalidConnectorException(missing=CONNECTOR_HOST_KEY)

    def initialize_connection(self, volume: Any, connector: Json, **options: Any) -> Json:
        with lock_volume(volume):
            attachments = list_attachments(volume)
            self._store.connect_host(volume.name, connector[CONNECTOR_HOST_KEY],
                                     list_connected_hosts(attachments),
                                     lambda: record_connection(attachments, connector))
        return {"driver_volume_type": "remora",
                "data": {"name": volume.name, "volume_id": volume.id, "discard": True,
                         "frontend": self.configuration.remora_frontend}}

    def terminate_connection(self, volume: Any, connector: Json | None, **options: Any) -> None:
        with lock_volume(volume):
            if not connector:  # An administrator's forced detach.
                self._store.fence_volume(volume.name, None)
            elif CONNECTOR_HOST_KEY in connector:
                attachments = record_disconnection(list_attachments(volume), connector)
                self._store.disconnect_host(volume.name, connector[CONNECTOR_HOST_KEY],
                                            list_connected_hosts(attachments))

    # The owner's daemon creates and removes the sockets.
    def create_export(self, context: Any, volume: Any, connector: Json) -> None:
        pass

    def ensure_export(self, context: Any, volume: Any) -> None:
        pass

    def remove_export(self, context: Any, volume: Any) -> None:
        pass
