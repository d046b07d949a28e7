"""The Nova driver on a mock of Nova."""

import json
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.support.fake_openstack import InvalidVolume, ProcessExecutionError, import_driver

OLD_DISK = SimpleNamespace(remora_socket="old", mirror=None)


def make_connection_info(volume_type, volume_id="old"):
    return {"driver_volume_type": volume_type, "data": {"name": "db"}, "serial": volume_id}


class Swap:
    """A driver whose instance swaps volume `old` for volume `new`."""

    def __init__(self):
        self.module = module = import_driver("nova_driver")
        module.RETRY_DELAY_S = 0
        module.block_device.get_volume_id = lambda info: info["serial"]
        module.cinder.cinderclient().attachments.list.return_value = [
            SimpleNamespace(id=name, volume_id="new", instance="vm", status=status)
            for name, status in [("leftover", "reserved"), ("new attachment", "attaching")]]
        self.mapping = module.objects.BlockDeviceMapping.get_by_volume_and_instance()
        self.mapping.volume_id = "old"
        self.mapping.update = lambda values: self.mapping.configure_mock(**values)
        self.instance = MagicMock(uuid="vm", metadata={"owner": "blue"})
        stored_instance = module.objects.Instance.get_by_uuid()
        stored_instance.metadata = dict(self.instance.metadata)
        stored_instance.save = lambda: self.instance.configure_mock(
            metadata=dict(stored_instance.metadata))
        self.copy, self.pivot = MagicMock(), MagicMock()
        self.driver = module.RemoraComputeDriver()
        self.driver.volume_driver = module.RemoraVolumeDriver(MagicMock())
        self.driver.guest = SimpleNamespace(
            uuid="vm", get_disk=MagicMock(return_value=OLD_DISK),
            get_block_device=lambda _: SimpleNamespace(
                copy=self.copy, abort_job=lambda pivot=False: pivot and self.pivot()))

    def swap_volume(self, types=("remora", "remora")):
        self.driver.swap_volume(None, *map(make_connection_info, types, ("old", "new")),
                                self.instance, "vdb", 0)

    def connect_volume(self, volume_id):
        self.driver._connect_volume(None, make_connection_info("remora", volume_id), self.instance)


@pytest.mark.parametrize("types", [("remora", "remora"), ("remora", "rbd"), ("rbd", "remora")])
def test_migration_between_backends_is_refused_before_the_swap(types):
    swap = Swap()
    swap.module.cinder.API().get.return_value = {"migration_status": "migrating"}
    with pytest.raises(NotImplementedError, match="between backends"):
        swap.swap_volume(types)
    swap.swap_volume(("rbd", "rbd"))


def test_swap_outlasts_an_outage_after_the_pivot():
    swap = Swap()
    change_volume = swap.module.privileged.change_domain_volume
    change_volume.side_effect = [ProcessExecutionError, None, ProcessExecutionError]
    delete_attachment = swap.module.cinder.API().attachment_delete
    delete_attachment.side_effect = [RuntimeError] * 20 + [None]
    swap.swap_volume()
    assert (change_volume.call_count, delete_attachment.call_count) == (2, 21)
    with pytest.raises(ProcessExecutionError):  # A plain detach still reports its failure.
        swap.driver.volume_driver.disconnect_volume(make_connection_info("remora"), MagicMock())


def test_mapping_names_the_new_volume_after_the_pivot():
    """Nova's manager updates it only after further calls to Cinder, any of which may fail."""
    swap = Swap()
    swap.mapping.save.side_effect = [RuntimeError, None]
    swap.module.cinder.API().attachment_delete.side_effect = SystemExit
    with pytest.raises(SystemExit):
        swap.swap_volume()
    assert (swap.mapping.volume_id, swap.mapping.attachment_id) == ("new", "new attachment")
    assert json.loads(swap.mapping.connection_info)["serial"] == "new"
    assert swap.mapping.save.call_count == 2
    assert swap.instance.metadata == {"owner": "blue"}


@pytest.mark.parametrize("step", ["pivot", "mapping"])
def test_old_volume_is_refused_if_nova_exits_after_the_pivot(step):
    swap = Swap()
    (swap.pivot if step == "pivot" else swap.mapping.save).side_effect = SystemExit
    with pytest.raises(SystemExit):
        swap.swap_volume()
    for use_old_volume in (swap.swap_volume, lambda: swap.connect_volume("old"),
                           lambda: swap.driver._soft_reboot(swap.instance)):
        with pytest.raises(InvalidVolume, match="only on volume new"):
            use_old_volume()
    swap.connect_volume("new")


@pytest.mark.parametrize("disk, is_old_volume_current", [
    (OLD_DISK, True), (SimpleNamespace(remora_socket="old", mirror="pivot"), False),
    (SimpleNamespace(remora_socket="new", mirror=None), False), (None, False)])
def test_failed_pivot_leaves_its_record_unless_the_guest_has_kept_the_old_disk(
        disk, is_old_volume_current):
    swap = Swap()
    swap.pivot.side_effect = RuntimeError
    swap.driver.guest.get_disk.side_effect = [OLD_DISK, disk]
    with pytest.raises(RuntimeError):
        swap.swap_volume()
    assert ("remora_pivot_old" not in swap.instance.metadata) == is_old_volume_current
    assert swap.mapping.volume_id == "old"


def test_old_volume_is_usable_if_nova_exits_during_the_copy():
    swap = Swap()
    swap.copy.side_effect = SystemExit
    with pytest.raises(SystemExit):
        swap.swap_volume()
    swap.connect_volume("old")
    assert swap.driver._soft_reboot(swap.instance)


@pytest.mark.parametrize("evacuate", [False, True])
def test_evacuation_deletes_the_attachment_that_a_migration_has_left(evacuate):
    module = import_driver("nova_driver")
    module.cinder.cinderclient().attachments.list.return_value = [
        SimpleNamespace(id=name, volume_id=volume_id, instance=instance)
        for name, volume_id, instance in [("current", "a", "vm"), ("leftover", "a", "vm"),
                                          ("foreign", "a", "other"), ("ceph", "b", "vm")]]
    mappings = [SimpleNamespace(volume_id=volume_id, attachment_id="current",
                                connection_info=json.dumps({"driver_volume_type": name}))
                for volume_id, name in [("a", "remora"), ("b", "rbd")]]
    mappings.append(SimpleNamespace(volume_id=None, attachment_id=None, connection_info=None))
    with pytest.raises(NotImplementedError):
        module.RemoraComputeDriver().rebuild(context=None, instance=SimpleNamespace(uuid="vm"),
                                             bdms=mappings, evacuate=evacuate, image_meta=None)
    assert [call.args[1] for call in module.cinder.API().attachment_delete.mock_calls] == (
        ["leftover"] if evacuate else [])


def test_connectors_of_one_host_differ():
    driver = import_driver("nova_driver").RemoraComputeDriver()
    assert driver.get_volume_connector(None) != driver.get_volume_connector(None)


def test_instance_with_shared_memory_has_a_numa_cell():
    module = import_driver("nova_driver")
    module.config.LibvirtConfigGuestCPUNUMA = lambda: SimpleNamespace(cells=[])
    module.config.LibvirtConfigGuestCPUNUMACell = SimpleNamespace

    def get_numa_config(has_shared_memory, flavor_numa_config):
        module.CONF.remora.shared_memory = has_shared_memory
        return module.RemoraComputeDriver()._get_guest_cpu_config(
            SimpleNamespace(vcpus=2, memory_mb=512), None, flavor_numa_config, None).numa
    assert get_numa_config(True, None) == SimpleNamespace(
        cells=[SimpleNamespace(id=0, cpus={0, 1}, memory=512 * 1024)])
    assert get_numa_config(True, "two cells") == "two cells"
    assert get_numa_config(False, None) is None
