"""The main job, from OpenStack: empty a compute host under checked writes, and lose another."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from tests.openstack.cloud import Cloud, Instance
from tests.qemu.disks import read_block, write_block
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import GIB, Json
from tests.support.volume import is_converged
from tests.support.waiting import wait_until

SERVER_COUNT = 2


@dataclass
class Server:
    id: str
    volume_ids: list[str]  # The boot volume's is first.


@contextmanager
def report_duration(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{description} in {time.monotonic() - start_time:.1f} s")


def get_volume_status(cloud: Cloud, volume_id: str) -> Json:
    status: Json = cloud.deployment.administrator.run(f"volume show volume-{volume_id}")
    return status


@contextmanager
def log_state_on_failure(cloud: Cloud, server: Server, instance: Instance) -> Iterator[None]:
    """The log shows whether a stalled request is in the guest, in QEMU or in remora."""
    try:
        yield
    except BaseException:
        with open(cloud.services.log_directory / f"state-{server.id}.log", "w") as log:
            print(instance.host.run_virsh("domstate", "--reason", server.id), file=log)
            for volume_id in server.volume_ids:
                print(get_volume_status(cloud, volume_id), file=log, flush=True)
            print(instance.run_command("cat /proc/diskstats; dmesg; "
                                       "grep . /proc/[0-9]*/stack || true"), file=log)
        raise


def boot_server(cloud: Cloud, name: str, host: str) -> Server:
    with report_duration(f"{name}: created a boot volume from the image"):
        volume_id = cloud.api.create_volume(imageRef=cloud.image_id)
    assert get_volume_status(cloud, volume_id)["parent"].startswith(f"image-{cloud.image_id}-")
    with report_duration(f"{name}: booted from it on {host}"):
        server_id = cloud.api.call("POST", "compute/servers", {"server": {
            "name": name, "flavorRef": cloud.flavor_id, "networks": "none", "host": host,
            "block_device_mapping_v2": [{
                "uuid": volume_id, "boot_index": 0, "source_type": "volume",
                "destination_type": "volume"}]}})["server"]["id"]
        cloud.find_instance(server_id).wait_for_agent()
    return Server(server_id, [volume_id])


def attach_new_volume(cloud: Cloud, server: Server) -> None:
    with report_duration("  created a volume"):
        volume_id = cloud.api.create_volume()
    with report_duration("  attached it to the running guest"):
        cloud.api.call("POST", f"compute/servers/{server.id}/os-volume_attachments",
                       {"volumeAttachment": {"volumeId": volume_id}})
        cloud.api.wait_for_status(f"volumev3/volumes/{volume_id}", "in-use")
    device = "vd" + "abc"[len(server.volume_ids)]
    cloud.find_instance(server.id).run_command(f"until [ -b /dev/{device} ]; do sleep 0.1; done")
    server.volume_ids.append(volume_id)


def detach_last_volume(cloud: Cloud, server: Server) -> None:
    volume_id = server.volume_ids.pop()
    with report_duration("  detached a volume from the running guest"):
        cloud.api.call("DELETE", f"compute/servers/{server.id}/os-volume_attachments/{volume_id}")
        cloud.api.wait_for_status(f"volumev3/volumes/{volume_id}", "available")
    assert get_volume_status(cloud, volume_id)["owner"] is None


def list_migrations(cloud: Cloud, server: Server) -> list[Json]:
    return list(cloud.api.call(
        "GET", f"compute/os-migrations?instance_uuid={server.id}")["migrations"])


def start_migration(cloud: Cloud, server: Server) -> None:
    earlier_count = len(list_migrations(cloud, server))
    cloud.api.call("POST", f"compute/servers/{server.id}/action",
                   {"os-migrateLive": {"host": None, "block_migration": "auto"}})
    wait_until(lambda: len(list_migrations(cloud, server)) > earlier_count,
               description="the migration's record")


def wait_for_migration(cloud: Cloud, server: Server, *statuses: str) -> Json:
    def get_last_migration() -> Json:
        migration = max(list_migrations(cloud, server), key=lambda entry: int(entry["id"]))
        assert migration["status"] in statuses or migration["status"] not in (
            "error", "failed", "completed"), migration
        return migration

    def has_status(migration: Json) -> bool:
        return migration["status"] in statuses
    return wait_until(get_last_migration, has_status, f"a migration to be {statuses}", 600)


def assert_volumes_follow(cloud: Cloud, server: Server) -> Instance:
    instance = cloud.find_instance(server.id)

    def is_local(status: Json) -> bool:
        return (status["owner"] == instance.host.name and is_converged(status)
                and status["migration_destination"] is None)
    for volume_id in server.volume_ids:
        wait_until(lambda: get_volume_status(cloud, volume_id), is_local, "a local copy")
    return instance


def cancel_migration(cloud: Cloud, server: Server) -> None:
    source = cloud.find_instance(server.id).host
    source.run_virsh("migrate-setspeed", server.id, "1")
    start_migration(cloud, server)
    migration = wait_for_migration(cloud, server, "running")
    wait_until(lambda: "Memory processed" in source.run_virsh("domjobinfo", server.id),
               description="the memory copy")
    assert get_volume_status(cloud, server.volume_ids[0])["migration_destination"]
    cloud.api.call("DELETE", f"compute/servers/{server.id}/migrations/{migration['id']}")
    # Nova reports a failure if libvirt's job has ended before its next poll.
    wait_for_migration(cloud, server, "cancelled", "failed")
    source.run_virsh("migrate-setspeed", server.id, str(2**20))
    assert assert_volumes_follow(cloud, server).host is source


def empty_host(cloud: Cloud, host: str, servers: list[Server]) -> None:
    cloud.update_compute_service(host, status="disabled")
    cloud.deployment.administrator.run(f"host drain {host}")
    for server in servers:
        with report_duration("  live-migrated a guest"):
            start_migration(cloud, server)
            wait_for_migration(cloud, server, "completed")
    cloud.deployment.administrator.run(f"host drain {host} --wait")
    for server in servers:
        assert assert_volumes_follow(cloud, server).host.name != host


def grow_last_volume(cloud: Cloud, server: Server) -> None:
    path = f"volumev3/volumes/{server.volume_ids[-1]}"
    cloud.api.call("POST", f"{path}/action", {"os-extend": {"new_size": 2}})
    instance = cloud.find_instance(server.id)
    wait_until(lambda: int(instance.run_command("blockdev --getsize64 /dev/vdc")) == 2 * GIB,
               description="the guest to see the new size")
    cloud.api.wait_for_status(path, "in-use")


def evacuate_host(cloud: Cloud, old_instance: Instance, servers: list[Server]) -> None:
    """The host is frozen instead of killed, so that its guest can try to write afterwards."""
    host = old_instance.host.name
    write_block(old_instance, "vdc", "before the failure")
    with cloud.freeze_host(host):
        cloud.update_compute_service(host, forced_down=True)
        for server in servers:
            with report_duration(f"  evacuated a guest from {host}"):
                cloud.api.call("POST", f"compute/servers/{server.id}/action", {"evacuate": {}})
                wait_for_migration(cloud, server, "done")
                cloud.find_instance(server.id).wait_for_agent()
        instance = cloud.find_instance(old_instance.server_id)
        assert instance.host.name != host
        assert read_block(instance, "vdc") == "before the failure"
        write_block(instance, "vdc", "after the evacuation")
    old_instance.start_command("dd if=/dev/zero of=/dev/vdc bs=4096 count=1 oflag=direct")
    wait_until(lambda: has_io_error(old_instance), description="the old instance's write to fail")
    assert read_block(instance, "vdc") == "after the evacuation"


def has_io_error(instance: Instance) -> bool:
    """QEMU pauses the guest at an error of an NBD disk."""
    return ("I/O error" in instance.host.run_virsh("domstate", "--reason", instance.server_id)
            or (instance.has_vhost_user_disk() and bool(instance.find_io_errors())))


def run_scenario(cloud: Cloud, frontend: str) -> None:
    servers = []
    for index in range(SERVER_COUNT):
        servers.append(boot_server(cloud, f"vm{index}", "host0"))
        attach_new_volume(cloud, servers[-1])
    loads = [WriteLoad(cloud.find_instance(server.id)) for server in servers]
    with report_duration("Cancelled a live migration"):
        cancel_migration(cloud, servers[0])
    attach_new_volume(cloud, servers[0])
    with report_duration("Emptied host0, and all data is local again,"):
        empty_host(cloud, "host0", servers)
    round_counts = []
    for server, load in zip(servers, loads):
        instance = cloud.find_instance(server.id)
        with log_state_on_failure(cloud, server, instance):
            load.wait_for_round(instance)
            round_counts.append(load.stop(instance))
    print(f"The guests wrote and verified {sum(round_counts)} rounds of data without an error")
    if frontend == "vhost-user":
        with report_duration("Grew a volume under its guest"):
            grow_last_volume(cloud, servers[0])

    old_instance = cloud.find_instance(servers[0].id)
    with report_duration(f"Evacuated {old_instance.host.name}, whose old guest is fenced,"):
        evacuate_host(cloud, old_instance, [
            server for server in servers
            if cloud.find_instance(server.id).host is old_instance.host])
    detach_last_volume(cloud, servers[0])
    for server, round_count in zip(servers, round_counts):
        verify_file_system(assert_volumes_follow(cloud, server), round_count)
        for volume_id in server.volume_ids:
            cloud.deployment.administrator.run(f"volume verify volume-{volume_id}")
