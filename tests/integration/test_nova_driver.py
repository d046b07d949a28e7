"""The Nova driver on a mock of Nova."""

import json
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.support.fake_openstack import ProcessExecutionError, import_driver
from tests.support.known_bugs import expect_bug


def make_connection_info(volume_type):
    return {"driver_volume_type": volume_type, "data": {"name": "db"}}


@pytest.mark.parametrize("types", [("remora", "remora"), ("remora", "rbd"), ("rbd", "remora")])
def test_migration_between_backends_is_refused_before_the_swap(types):
    module = import_driver("nova_driver")
    module.cinder.API().get.return_value = {"migration_status": "migrating"}
    driver = module.RemoraComputeDriver()
    with pytest.raises(NotImplementedError, match="between backends"):
        driver.swap_volume(None, *map(make_connection_info, types), MagicMock(), "vdb", 0)
    driver.swap_volume(None, *map(make_connection_info, ("rbd", "rbd")), MagicMock(), "vdb", 0)


def test_swap_outlasts_an_outage_after_the_pivot():
    module = import_driver("nova_driver")
    module.RETRY_DELAY_S = 0
    change_volume = module.privileged.change_domain_volume
    change_volume.side_effect = [ProcessExecutionError, None, ProcessExecutionError]
    delete_attachment = module.cinder.API().attachment_delete
    delete_attachment.side_effect = [RuntimeError] * 20 + [None]
    driver, connection_info = module.RemoraComputeDriver(), make_connection_info("remora")
    driver.volume_driver = module.RemoraVolumeDriver(MagicMock())
    driver.swap_volume(None, connection_info, connection_info, MagicMock(), "vdb", 0)
    assert (change_volume.call_count, delete_attachment.call_count) == (2, 21)
    with pytest.raises(ProcessExecutionError):  # A plain detach still reports its failure.
        driver.volume_driver.disconnect_volume(connection_info, MagicMock())


def test_mapping_names_the_new_volume_after_the_pivot():
    """Nova's manager updates it only after further calls to Cinder, any of which may fail."""
    module = import_driver("nova_driver")
    module.block_device.get_volume_id.side_effect = lambda info: info["serial"]
    mapping = module.objects.BlockDeviceMapping.get_by_volume_and_instance()
    mapping.volume_id = "old"
    driver = module.RemoraComputeDriver()
    driver.volume_driver = module.RemoraVolumeDriver(MagicMock())
    old_info, new_info = ({**make_connection_info("remora"), "serial": volume_id}
                          for volume_id in ("old", "new"))
    driver.swap_volume(None, old_info, new_info, MagicMock(), "vdb", 0)
    with expect_bug("L87"):
        assert mapping.volume_id == "new"
        mapping.save.assert_called()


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
