"""Nova's libvirt driver with remora volumes: `compute_driver = remora.Driver`.

libvirt's hook attaches, migrates and detaches the volumes. This module only describes the disks,
and announces a hot-plug to remora. It makes no decision about ownership.
"""

import json
import time
import uuid
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import PurePath
from typing import Any

from lxml import etree
from nova import exception, objects
from nova.conf import CONF
from nova.privsep import remora as privileged
from nova.virt import block_device
from nova.virt.libvirt import config, driver, migration
from nova.virt.libvirt.volume import volume
from nova.volume import cinder
from oslo_concurrency import processutils
from oslo_config import cfg
from oslo_log import log

from remora_openstack.cli import Json

LOG = log.getLogger(__name__)
LINK_DIRECTORY = PurePath("/run/remora-libvirt")
SWAPPED_KEY = "remora_is_swapped"  # In the connection information of a swap's old volume.
# With the old volume's id, a key of the instance's metadata, whose value is the new volume's id. It
# exists from before a swap's pivot until the block device mapping names the new volume.
PIVOT_KEY_PREFIX = "remora_pivot_"
RETRY_DELAY_S = 5

CONF.register_opts([
    cfg.StrOpt("host", help="The remora host of this machine. Default: Nova's host."),
    cfg.BoolOpt("shared_memory", default=False,
                help="Share each new instance's memory, as vhost-user disks require. Shared "
                     "memory has no same-page merging, and no transparent huge pages by default."),
    cfg.StrOpt("pid_directory", default="/run/libvirt/qemu",
               help="The libvirt hook's --pid-directory."),
], group="remora")

Disk = config.LibvirtConfigGuestDisk
format_standard_disk, parse_standard_disk = Disk.format_dom, Disk.parse_dom
update_standard_memory_backing = migration._update_memory_backing_xml


def format_disk(disk: Any) -> Any:
    element = format_standard_disk(disk)
    if disk.remora_socket is None:
        return element
    if disk.source_type == "vhostuser":
        source = etree.SubElement(element, "source", type="unix", path=disk.remora_socket)
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        # libvirt rejects these on a vhost-user disk.
        etree.strip_elements(element, "serial")
        etree.strip_attributes(element, "cache", "discard", "io")
    else:
        source = etree.SubElement(element, "source", protocol="nbd")
        etree.SubElement(source, "host", transport="unix", socket=disk.remora_socket)
        element.find("driver").set("error_policy", "stop")
    return element


def parse_disk(disk: Any, element: Any) -> None:
    parse_standard_disk(disk, element)
    for path in element.xpath("source/@path | source/host/@socket"):
        if PurePath(path).is_relative_to(LINK_DIRECTORY):
            disk.remora_socket, disk.source_protocol = str(path), None


def update_memory_backing(domain: Any, migrate_data: Any) -> Any:
    """For a migration's destination, Nova removes every backing that is not its own."""
    if domain.xpath("memoryBacking/source[@type='memfd']"):
        return domain
    return update_standard_memory_backing(domain, migrate_data)


migration._update_memory_backing_xml = update_memory_backing
# Nova's class can represent neither a Unix socket nor vhost-user, and has no extension point. Nova
# parses and formats a disk again to detach it.
Disk.remora_socket, Disk.format_dom, Disk.parse_dom = None, format_disk, parse_disk
driver.VOLUME_DRIVERS["remora"] = f"{__name__}.RemoraVolumeDriver"


def find_running_guest(host: Any, instance: Any) -> Any:
    try:
        guest = host.get_guest(instance)
    except exception.InstanceNotFound:
        return None
    return guest if guest.is_active() else None


def list_remora_sockets(guest: Any) -> list[PurePath]:
    return [PurePath(disk.remora_socket) for disk in guest.get_all_disks() if disk.remora_socket]


def list_attachments(context: Any, instance: Any, volume_id: str) -> list[Any]:
    # Later API versions reject `all_tenants` from a user who is no administrator.
    client = cinder.cinderclient(context, "3.27", skip_version_check=True)
    attachments = client.attachments.list(search_opts={"volume_id": volume_id, "all_tenants": True})
    return [attachment for attachment in attachments
            if attachment.volume_id == volume_id and attachment.instance == instance.uuid]


def delete_other_attachments(context: Any, instance: Any, mapping: Any) -> None:
    """Deletes the instance's attachments of the volume, except that of the block device mapping."""
    for attachment in list_attachments(context, instance, mapping.volume_id):
        if attachment.id != mapping.attachment_id:
            cinder.API().attachment_delete(context, attachment.id)


def call_with_retries(function: Callable[..., None], *arguments: Any) -> None:
    while True:
        try:
            function(*arguments)
            return
        except (exception.InstanceNotFound, exception.BDMNotFound):
            raise
        except Exception:
            LOG.warning("Repeating a step of a volume swap", exc_info=True)
        time.sleep(RETRY_DELAY_S)


def save_pivot_record(context: Any, instance_uuid: str, key: str, volume_id: str | None) -> None:
    """`volume_id=None` removes the record."""
    # A save replaces all metadata, which the user may have changed during the copy.
    instance = objects.Instance.get_by_uuid(context, instance_uuid, expected_attrs=["metadata"])
    instance.metadata.pop(key, None)
    if volume_id:
        instance.metadata[key] = volume_id
    instance.save()


def check_no_pivot_record(instance: Any, key_prefix: str) -> None:
    for key, new_volume_id in instance.metadata.items():
        if key.startswith(key_prefix):
            raise exception.InvalidVolume(reason=(
                f"a swap from volume {key.removeprefix(PIVOT_KEY_PREFIX)} has not finished, and "
                f"the latest writes may be only on volume {new_volume_id}; attach that volume "
                f"instead, or remove the server's property {key} to use the old one"))


def pivot_disk(guest: Any, disk_name: str, pivot: Callable[[], None],
               save_record: Callable[[bool], None]) -> None:
    old_socket = guest.get_disk(disk_name).remora_socket
    save_record(True)
    try:
        pivot()
    except Exception:
        # Nova also pivots after a failed copy. Any other error may follow the switch of disks.
        disk = guest.get_disk(disk_name)
        if disk and disk.remora_socket == old_socket and not disk.mirror:
            save_record(False)
        raise


class RemoraVolumeDriver(volume.LibvirtBaseVolumeDriver):
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: Json, disk_info: Json) -> Any:
        disk = super().get_config(connection_info, disk_info)
        data = connection_info["data"]
        # A vhost-user disk bypasses QEMU's block layer, which provides the other features.
        is_vhost_user = (data["frontend"] == "vhost-user" and disk.target_bus == "virtio"
                         and disk.source_device == "disk" and not disk.readonly
                         and not data.get("qos_specs"))
        if is_vhost_user and not CONF.remora.shared_memory:
            raise exception.InvalidVolume(
                reason="a vhost-user volume needs shared_memory = true in nova.conf's [remora]")
        disk.source_type = "vhostuser" if is_vhost_user else "network"
        disk.remora_socket = str(
            LINK_DIRECTORY / data["name"] / ("vhost-user" if is_vhost_user else "nbd"))
        return disk

    def connect_volume(self, connection_info: Json, instance: Any) -> None:
        if find_running_guest(self.host, instance):
            self._change_volume(True, connection_info, instance)

    def disconnect_volume(self, connection_info: Json, instance: Any, force: bool = False) -> None:
        try:
            if find_running_guest(self.host, instance):
                self._change_volume(False, connection_info, instance)
        except processutils.ProcessExecutionError as error:
            if SWAPPED_KEY not in connection_info:
                raise
            LOG.warning("Failed to release the old volume of a swap: %s", error.stderr)

    def _change_volume(self, is_added: bool, connection_info: Json, instance: Any) -> None:
        privileged.change_domain_volume(is_added, instance.name, connection_info["data"]["name"],
                                        CONF.remora.pid_directory)


class MemfdBacking(config.LibvirtConfigGuestMemoryBacking):
    def format_dom(self) -> Any:
        element = super().format_dom()
        etree.SubElement(element, "source", type="memfd")
        return element


class RemoraComputeDriver(driver.LibvirtDriver):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        # By the UUID of each instance with a running swap. Nova runs one at a time for an instance.
        self._pivot_recorders: dict[str, Callable[[bool], None]] = {}

    def init_host(self, host: str) -> None:
        """A hot-plug's monitor process belongs to this service, whose restart may end it."""
        super().init_host(host)
        for guest in filter(list_remora_sockets, self._host.list_guests()):
            try:
                privileged.record_domain(guest.get_xml_desc(), CONF.remora.pid_directory)
            except processutils.ProcessExecutionError as error:
                LOG.warning("Domain %s cannot migrate: %s", guest.name, error.stderr)

    def get_volume_connector(self, instance: Any) -> Json:
        """The id lets Cinder's driver distinguish two connections of one host."""
        return {**super().get_volume_connector(instance), "remora_connection_id": str(uuid.uuid4()),
                "remora_host": CONF.remora.host or CONF.host}

    def attach_volume(self, context: Any, connection_info: Json, instance: Any, *arguments: Any,
                      **options: Any) -> None:
        """Nova disconnects the volume after some failures only."""
        try:
            super().attach_volume(context, connection_info, instance, *arguments, **options)
        except (exception.InvalidVolume, processutils.ProcessExecutionError):
            if connection_info["driver_volume_type"] == "remora":
                self._disconnect_volume(context, connection_info, instance)
            raise

    def rebuild(self, context: Any, instance: Any, bdms: Sequence[Any], evacuate: bool,
                **options: Any) -> None:
        """An unfinished live migration leaves a second connection, with which Cinder would neither
        fence the old instance nor connect the new one."""
        for mapping in bdms if evacuate else []:
            connection_info = json.loads(mapping.connection_info or "null") or {}
            if mapping.attachment_id and connection_info.get("driver_volume_type") == "remora":
                delete_other_attachments(context, instance, mapping)
        raise NotImplementedError  # Nova then runs its own rebuild.

    def swap_volume(self, context: Any, old_connection_info: Json, new_connection_info: Json,
                    instance: Any, mountpoint: str, resize_to: int) -> None:
        """After the guest has switched disks, Nova takes any error for a failed swap, and returns
        to the old volume, which lacks the latest writes. In a migration, Cinder then also deletes
        the new volume."""
        types = [info["driver_volume_type"] for info in (old_connection_info, new_connection_info)]
        volume_id = block_device.get_volume_id(old_connection_info)
        key = f"{PIVOT_KEY_PREFIX}{volume_id}"
        check_no_pivot_record(instance, key)
        if "remora" not in types:
            super().swap_volume(context, old_connection_info, new_connection_info, instance,
                                mountpoint, resize_to)
            return
        if cinder.API().get(context, volume_id).get("migration_status") == "migrating":
            raise NotImplementedError("remora does not support migration between backends")
        mapping = objects.BlockDeviceMapping.get_by_volume_and_instance(
            context, volume_id, instance.uuid)
        attachment_id = mapping.attachment_id
        new_volume_id = block_device.get_volume_id(new_connection_info)
        new_attachment_id = attachment_id and next(
            (attachment.id for attachment in list_attachments(context, instance, new_volume_id)
             if attachment.status == "attaching"), None)
        swapped_info = {**old_connection_info, SWAPPED_KEY: True}

        def save_record(is_present: bool) -> None:
            call_with_retries(save_pivot_record, context, instance.uuid, key,
                              new_volume_id if is_present else None)
        self._pivot_recorders[instance.uuid] = save_record
        try:
            super().swap_volume(context, swapped_info, new_connection_info, instance, mountpoint,
                                resize_to)
        finally:
            del self._pivot_recorders[instance.uuid]
        # Nova's manager saves these values only after further calls to Cinder.
        mapping.update({"volume_id": new_volume_id, "attachment_id": new_attachment_id,
                        "connection_info": json.dumps(new_connection_info), "snapshot_id": None,
                        "source_type": "volume", "volume_size": resize_to or mapping.volume_size})
        call_with_retries(mapping.save)
        save_record(False)
        if attachment_id and types[0] == "remora":
            # Nova's own deletion has few retries, and ignores an attachment that is gone.
            call_with_retries(cinder.API().attachment_delete, context, attachment_id)
            self._disconnect_volume(context, swapped_info, instance)  # The first may have failed.

    def _swap_volume(self, guest: Any, disk_name: str, *arguments: Any) -> None:
        """Nova has no extension point between the copy and the pivot. `guest` is not shared."""
        if save_record := self._pivot_recorders.get(guest.uuid):
            device = guest.get_block_device(disk_name)
            abort_job = device.abort_job
            device.abort_job = lambda pivot=False: pivot_disk(
                guest, disk_name, partial(abort_job, pivot=True),
                save_record) if pivot else abort_job()
            guest.get_block_device = lambda _: device
        super()._swap_volume(guest, disk_name, *arguments)

    def _connect_volume(self, context: Any, connection_info: Json, instance: Any, *arguments: Any,
                        **options: Any) -> None:
        check_no_pivot_record(
            instance, f"{PIVOT_KEY_PREFIX}{block_device.get_volume_id(connection_info)}")
        super()._connect_volume(context, connection_info, instance, *arguments, **options)

    def _soft_reboot(self, instance: Any) -> Any:
        """It connects no volume, and a failed swap restores the domain's old definition."""
        check_no_pivot_record(instance, PIVOT_KEY_PREFIX)
        return super()._soft_reboot(instance)

    def extend_volume(self, context: Any, connection_info: Json, instance: Any,
                      requested_size: int) -> None:
        """The daemon notifies a vhost-user guest. QEMU cannot grow an open NBD disk."""
        if connection_info["driver_volume_type"] != "remora":
            super().extend_volume(context, connection_info, instance, requested_size)
        elif guest := find_running_guest(self._host, instance):
            nbd_socket = LINK_DIRECTORY / connection_info["data"]["name"] / "nbd"
            if nbd_socket in list_remora_sockets(guest):
                raise exception.ExtendVolumeNotSupported()

    def _get_guest_cpu_config(self, flavor: Any, *arguments: Any) -> Any:
        """After its restart, libvirt 9.0 recognizes shared memory only in a NUMA cell, and refuses
        to hot-plug a vhost-user disk into a domain without one."""
        cpu = super()._get_guest_cpu_config(flavor, *arguments)
        if CONF.remora.shared_memory and cpu and not cpu.numa:
            cell = config.LibvirtConfigGuestCPUNUMACell()
            cell.id, cell.cpus, cell.memory = 0, set(range(flavor.vcpus)), flavor.memory_mb * 1024
            cpu.numa = config.LibvirtConfigGuestCPUNUMA()
            cpu.numa.cells.append(cell)
        return cpu

    def _get_guest_memory_backing_config(self, *arguments: Any) -> Any:
        backing = super()._get_guest_memory_backing_config(*arguments)
        # Nova already shares huge pages and file-backed memory.
        if not CONF.remora.shared_memory or (backing and (backing.hugepages or backing.filesource)):
            return backing
        shared_backing: Any = MemfdBacking()
        vars(shared_backing).update(vars(backing or shared_backing), sharedaccess=True)
        return shared_backing
