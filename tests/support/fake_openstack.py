"""Imports the drivers without OpenStack, on mocks that follow Zed's manager and database."""

import copy
import importlib
import sys
import uuid
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock, patch

Json = dict[str, Any]
PACKAGE_NAMES = ("cinder", "cinder.image", "cinder.volume", "lxml", "nova", "nova.conf",
                 "nova.privsep", "nova.virt", "nova.virt.libvirt", "nova.virt.libvirt.volume",
                 "nova.volume", "oslo_concurrency", "oslo_config", "oslo_log", "oslo_service")


class VolumeIsBusy(Exception):
    def __init__(self, volume_name: str) -> None:
        super().__init__(volume_name)


class CinderBaseDriver:
    def __init__(self, configuration: Any, host: str) -> None:
        self.configuration = configuration
        self.host = host

    def unmanage(self, volume: Any) -> None:
        pass

    def unmanage_snapshot(self, snapshot: Any) -> None:
        pass


class ProcessExecutionError(Exception):
    stderr = "the placement service is unavailable"


class InvalidVolume(Exception):
    def __init__(self, reason: str) -> None:
        super().__init__(reason)


class NovaBaseVolumeDriver:
    def __init__(self, host: Any, is_block_dev: bool) -> None:
        self.host = host


class NovaBaseDriver:
    volume_driver: Any = MagicMock()
    guest: Any

    def get_volume_connector(self, instance: Any) -> Json:
        return {}

    def _get_guest_cpu_config(self, flavor: Any, image_meta: Any, numa: Any, topology: Any) -> Any:
        return SimpleNamespace(numa=numa)

    def _connect_volume(self, context: Any, connection_info: Json, instance: Any) -> None:
        pass

    def _soft_reboot(self, instance: Any) -> bool:
        return True

    def _swap_volume(self, guest: Any, disk_name: str) -> None:
        device = guest.get_block_device(disk_name)
        device.abort_job()
        device.copy()
        device.abort_job(pivot=True)

    def _disconnect_volume(self, context: Any, connection_info: Json, instance: Any) -> None:
        self.volume_driver.disconnect_volume(connection_info, instance)

    def swap_volume(self, context: Any, old_connection_info: Json, new_connection_info: Json,
                    instance: Any, mountpoint: str, resize_to: int) -> None:
        self._swap_volume(copy.copy(self.guest), mountpoint)
        self._disconnect_volume(context, old_connection_info, instance)

    def rebuild(self, **options: Any) -> None:
        raise NotImplementedError


def import_driver(module_name: str) -> Any:
    """Returns a new copy of the module, whose imports of OpenStack are new mocks."""
    packages = {name: MagicMock() for name in PACKAGE_NAMES}
    packages["cinder"].exception.VolumeIsBusy = VolumeIsBusy
    packages["cinder"].coordination.COORDINATOR.get_lock = nullcontext
    packages["nova"].exception.InvalidVolume = InvalidVolume
    packages["nova"].exception.InstanceNotFound = packages["nova"].exception.BDMNotFound = KeyError
    packages["oslo_concurrency"].lockutils.lock = nullcontext
    packages["oslo_concurrency"].processutils.ProcessExecutionError = ProcessExecutionError
    packages["cinder.volume"].driver.VolumeDriver = CinderBaseDriver
    packages["nova.virt.libvirt"].driver.LibvirtDriver = NovaBaseDriver
    packages["nova.virt.libvirt"].config.LibvirtConfigGuestMemoryBacking = object
    packages["nova.virt.libvirt.volume"].volume.LibvirtBaseVolumeDriver = NovaBaseVolumeDriver
    importlib.import_module("remora_openstack.volume_store")  # All copies share the other modules.
    with patch.dict(sys.modules, packages):
        return importlib.import_module(f"remora_openstack.{module_name}")


def make_row(**fields: Any) -> Any:
    return SimpleNamespace(status="available", deleted=False, **fields)


def make_image(content: bytes, **fields: Any) -> Json:
    return {"id": str(uuid.uuid4()), "checksum": str(hash(content)), "content": content, **fields}


class FakeCinder:
    """Each method makes the driver calls and database changes of Cinder's own."""

    def __init__(self, client_directory: Path) -> None:
        self.volumes: list[Any] = []
        self.snapshots: list[Any] = []
        self.attachments: list[Any] = []
        self._client_directory = client_directory
        self._module = import_driver("cinder_driver")
        self._module.volume_types.get_volume_type_qos_specs.return_value = {"qos_specs": None}
        objects = self._module.objects
        objects.VolumeList.get_all = lambda _, filters: select_rows(self.volumes, filters)
        objects.SnapshotList.get_all = lambda _, filters: select_rows(self.snapshots, filters)
        objects.VolumeAttachmentList.get_all_by_volume_id = lambda _, volume_id: select_rows(
            self.attachments, {"volume_id": volume_id})
        self.conversion_directory = client_directory / "conversion"
        self._module.cfg.CONF.image_conversion_dir = str(self.conversion_directory)
        self._module.image_utils.fetch_to_raw = (
            lambda _, image, image_id, path, *_1, **_2: Path(path).write_bytes(image["content"]))
        self.driver = self.start_driver("host0")

    def start_driver(self, host: str) -> Any:
        return self._module.RemoraDriver(MagicMock(
            remora_cluster_directory=str(self._client_directory), remora_host=host,
            remora_image_lifetime=0), host=f"{host}@remora")

    def collect_garbage(self) -> None:
        self.driver._collect_garbage()

    def add_volume_row(self) -> Any:
        volume_id = str(uuid.uuid4())
        self.volumes.append(make_row(
            id=volume_id, _name_id=None, name=f"volume-{volume_id}", size=1, project_id="blue",
            encryption_key_id=None, volume_type_id=None))
        return self.volumes[-1]

    def create_volume(self, source: Any = None) -> Any:
        """`source` is a volume, a snapshot or an image."""
        volume = self.add_volume_row()
        if source is None:
            self.driver.create_volume(volume)
        elif isinstance(source, dict):  # The image is also its own image service.
            if not self.driver.clone_image(None, volume, None, source, source)[1]:
                self.driver.create_volume(volume)
                self.reimage_volume(volume, source)
        elif source in self.snapshots:
            self.driver.create_volume_from_snapshot(volume, source)
        else:
            self.driver.create_cloned_volume(volume, source)
        return volume

    def reimage_volume(self, volume: Any, image: Json) -> None:
        self.driver.copy_image_to_volume(None, volume, image, image["id"])

    def create_snapshot(self, volume: Any) -> Any:
        snapshot_id = str(uuid.uuid4())
        self.snapshots.append(
            make_row(id=snapshot_id, name=f"snapshot-{snapshot_id}", volume_name=volume.name))
        self.driver.create_snapshot(self.snapshots[-1])
        return self.snapshots[-1]

    def delete_volume(self, volume: Any) -> None:
        remove_row(volume, "deleting", self.driver.delete_volume)

    def delete_snapshot(self, snapshot: Any) -> None:
        remove_row(snapshot, "deleting", self.driver.delete_snapshot)

    def unmanage_volume(self, volume: Any) -> None:
        remove_row(volume, "unmanaging", self.driver.unmanage)

    def unmanage_snapshot(self, snapshot: Any) -> None:
        remove_row(snapshot, "unmanaging", self.driver.unmanage_snapshot)

    def create_attachment(self, volume: Any, host: str) -> Any:
        attachment = make_row(id=uuid.uuid4(), volume_id=volume.id, volume=volume, connector=None,
                              attach_status="reserved", save=lambda: None)
        self.attachments.append(attachment)
        self.driver.initialize_connection(volume, {"remora_host": host})
        attachment.connector, attachment.attach_status = {"remora_host": host}, "attached"
        return attachment

    def delete_attachments(self, *attachments: Any) -> None:
        """Runs concurrent requests, which all reach the driver before a row is deleted."""
        for attachment in attachments:
            if attachment.attach_status != "reserved":
                self.driver.terminate_connection(attachment.volume, attachment.connector)
        for attachment in attachments:
            attachment.deleted = True


def select_rows(rows: list[Any], filters: Json) -> list[Any]:
    return [row for row in rows if not row.deleted
            and all(getattr(row, key) == value for key, value in filters.items())]


def remove_row(row: Any, status: str, call_driver: Callable[[Any], None]) -> None:
    row.status = status
    call_driver(row)
    row.deleted = True


def restore_rows(*rows: Any) -> None:
    """Restores a dump from before the rows' deletion."""
    for row in rows:
        row.status, row.deleted = "available", False
