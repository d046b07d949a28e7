"""The Nova driver on a mock of Nova."""

import json
from types import SimpleNamespace

import pytest

from tests.support.fake_openstack import import_driver


@pytest.mark.parametrize("types", [("remora", "remora"), ("remora", "rbd"), ("rbd", "remora")])
def test_swap_is_refused_before_the_guest_writes_to_the_new_volume(types):
    driver = import_driver("nova_driver").RemoraComputeDriver()
    with pytest.raises(NotImplementedError, match="swapping"):
        driver.swap_volume(None, *({"driver_volume_type": name} for name in types), None, "vdb", 0)
    driver.swap_volume(None, *[{"driver_volume_type": "rbd"}] * 2, None, "vdb", 0)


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
