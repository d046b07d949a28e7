"""An administrator's swap of a volume, with a failure before or after the pivot."""

import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager

from tests.openstack.cloud import Cloud, Instance
from tests.openstack.scenario import Server, attach_new_volume, boot_server, report_duration
from tests.qemu.disks import read_block, write_block
from tests.support.cluster import Json
from tests.support.waiting import wait_until

HOST = "host0"


def list_mapped_volumes(cloud: Cloud, server: Server) -> set[str]:
    return {attachment["volumeId"] for attachment in cloud.api.call(
        "GET", f"compute/servers/{server.id}/os-volume_attachments")["volumeAttachments"]}


def get_server(cloud: Cloud, server: Server) -> Json:
    return cloud.api.get_resource(f"compute/servers/{server.id}")


def run_action(cloud: Cloud, server: Server, action: Json) -> None:
    cloud.api.call("POST", f"compute/servers/{server.id}/action", action)


def reboot_server(cloud: Cloud, server: Server) -> Instance:
    run_action(cloud, server, {"reboot": {"type": "HARD"}})
    instance = cloud.find_instance(server.id)
    instance.wait_for_agent()
    return instance


def get_domain_xml(instance: Instance) -> str:
    return instance.host.run_virsh("dumpxml", instance.server_id)


def start_slow_swap(cloud: Cloud, server: Server) -> str:
    """Returns the new volume's id. Its limit extends the copy to a minute."""
    instance = cloud.find_instance(server.id)
    instance.run_command("dd if=/dev/urandom of=/dev/vdb bs=1M count=64 oflag=direct")
    write_block(instance, "vdb", "before the pivot")
    volume_id = cloud.api.create_volume()
    cloud.deployment.administrator.run(f"volume limit volume-{volume_id} --bandwidth 1MiB")
    cloud.api.call(
        "PUT", f"compute/servers/{server.id}/os-volume_attachments/{server.volume_ids[1]}",
        {"volumeAttachment": {"volumeId": volume_id}})
    wait_until(lambda: "<mirror" in get_domain_xml(instance), description="the copy")
    return volume_id


@contextmanager
def block_swap_after_pivot(cloud: Cloud, server: Server) -> Iterator[str]:
    """Yields the new volume's id, while the release of the old one waits for `virsh`."""
    instance = cloud.find_instance(server.id)
    volume_id = start_slow_swap(cloud, server)
    with instance.host.block_background_process():
        cloud.deployment.administrator.run(f"volume limit volume-{volume_id} --bandwidth 0")
        wait_until(lambda: server.volume_ids[1] not in re.sub(
            "(?s)<(serial|metadata)>.*?</\\1>|<alias.*?>", "", get_domain_xml(instance)),
            description="the pivot")
        write_block(instance, "vdb", "after the pivot")
        yield volume_id


def fail_copy(cloud: Cloud, server: Server) -> None:
    volume_id = start_slow_swap(cloud, server)
    cloud.deployment.administrator.run(f"volume detach volume-{volume_id} --force")
    cloud.api.wait_for_status(f"volumev3/volumes/{volume_id}", "available")
    assert read_block(reboot_server(cloud, server), "vdb") == "before the pivot"


def finish_swap(cloud: Cloud, server: Server) -> None:
    with block_swap_after_pivot(cloud, server) as volume_id:
        pass
    cloud.api.wait_for_status(f"volumev3/volumes/{volume_id}", "in-use")
    assert read_block(reboot_server(cloud, server), "vdb") == "after the pivot"
    assert not get_server(cloud, server)["metadata"]
    server.volume_ids[1] = volume_id


def kill_nova_after_pivot(cloud: Cloud, server: Server) -> None:
    with block_swap_after_pivot(cloud, server) as volume_id:
        cloud.services.restart_compute_service(HOST)
    run_action(cloud, server, {"reboot": {"type": "HARD"}})
    wait_until(lambda: not get_server(cloud, server)["OS-EXT-STS:task_state"],
               description="the reboot")
    result = get_server(cloud, server)
    assert result["status"] == "ERROR" and volume_id in result["fault"]["message"], result

    # The recovery of docs/openstack.md.
    run_action(cloud, server, {"os-resetState": {"state": "active"}})
    old_id = server.volume_ids.pop()
    cloud.api.call("POST", f"volumev3/volumes/{old_id}/action",
                   {"os-reset_status": {"status": "in-use"}})
    attachment, = cloud.api.call(
        "GET", f"volumev3/attachments?volume_id={volume_id}")["attachments"]
    cloud.api.call("DELETE", f"volumev3/attachments/{attachment['id']}")
    path = f"compute/servers/{server.id}"
    cloud.api.call("DELETE", f"{path}/os-volume_attachments/{old_id}")
    wait_until(lambda: old_id not in list_mapped_volumes(cloud, server), description="the detach")
    cloud.api.call("DELETE", f"{path}/metadata/remora_pivot_{old_id}")
    reboot_server(cloud, server)
    cloud.api.call("POST", f"{path}/os-volume_attachments",
                   {"volumeAttachment": {"volumeId": volume_id}})
    cloud.api.wait_for_status(f"volumev3/volumes/{volume_id}", "in-use")
    assert read_block(reboot_server(cloud, server), "vdb") == "after the pivot"
    server.volume_ids.append(volume_id)


def kill_nova_while_cinder_hangs(cloud: Cloud, server: Server) -> None:
    with block_swap_after_pivot(cloud, server) as volume_id:
        cloud.services.signal_process("cinder-volume", signal.SIGSTOP)
    wait_until(lambda: volume_id in list_mapped_volumes(cloud, server), description="the mapping")
    cloud.services.restart_compute_service(HOST)
    cloud.services.signal_process("cinder-volume", signal.SIGCONT)
    assert read_block(reboot_server(cloud, server), "vdb") == "after the pivot"


def run_swap_scenario(cloud: Cloud) -> None:
    server = boot_server(cloud, "vm", HOST)
    attach_new_volume(cloud, server)
    for run_case in (kill_nova_after_pivot, finish_swap, fail_copy, kill_nova_while_cinder_hangs):
        with report_duration(f"Passed {run_case.__name__}"):
            run_case(cloud, server)
