"""Hosts with several devices, and devices that fail, are missing or are replaced."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import Guest, create_filled_guest, run_tool
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount and losetup require root")


def get_stores(cluster, host):
    return {Path(store["path"]).name: store for store in cluster.get_host(host)["stores"]}


def wait_for_stores(cluster, host, names):
    """Returns the store ids, once exactly these directories are listed and in service."""
    stores = wait_until(
        lambda: get_stores(cluster, host),
        lambda stores: set(stores) == set(names) and not any(
            store["failure"] for store in stores.values()), f"the stores of {host}")
    return {name: store["id"] for name, store in stores.items()}


def wait_for_failure(cluster, host, text):
    wait_until(lambda: cluster.get_host(host)["store_failure"],
               lambda failure: text in (failure or ""), f"'{text}' from {host}")


def find_used_directory(cluster, host):
    stores = wait_until(lambda: get_stores(cluster, host),
                        lambda stores: any(store["live_bytes"] for store in stores.values()))
    return Path(max(stores.values(), key=lambda store: store["live_bytes"])["path"])


def set_directories(cluster, host, names):
    path = Path(cluster.get_processes()[host]["config_path"])
    directories = json.dumps([str(cluster.get_data_directory(host) / name) for name in names])
    path.write_text(re.sub(r"(?m)^data_directory = .*", f"data_directory = {directories}",
                           path.read_text()))


def restart_with_directories(cluster, host, names):
    cluster.kill(host)
    set_directories(cluster, host, names)
    cluster.restart(host)


def corrupt_map_page(directory):
    """Corrupts each block of the page file. No page is read while the store opens."""
    path = directory / "map/pages"
    content = bytearray(path.read_bytes())
    for offset in range(2048, len(content), 4096):
        content[offset] ^= 1
    path.write_bytes(content)


def run_or_skip(*arguments):
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"{arguments[0]} does not work on this machine: {result.stderr}")
    return result.stdout.strip()


@pytest.mark.cluster(nodes=3, devices=2)
def test_replicas_spread_over_the_devices_and_order_is_irrelevant(cluster):
    guests = [create_filled_guest(cluster, MIB, name=f"v{index}") for index in range(4)]
    wait_until(lambda: get_stores(cluster, "host1"),
               lambda stores: all(store["live_bytes"] for store in stores.values()))
    store_ids = wait_for_stores(cluster, "host1", ["device0", "device1"])
    restart_with_directories(cluster, "host1", ["device1", "device0"])
    assert wait_for_stores(cluster, "host1", store_ids) == store_ids
    for guest in guests:
        guest.volume.wait_until_converged()
        assert guest.volume.get_member("host1")["filled_bytes"] == 0
        guest.check_content()


@pytest.mark.cluster(nodes=3, devices=2)
def test_replaced_device_costs_only_its_own_store(cluster):
    guest = create_filled_guest(cluster)
    old_ids = wait_for_stores(cluster, "host1", ["device0", "device1"])
    directory = find_used_directory(cluster, "host1")
    cluster.kill("host1")
    shutil.rmtree(directory)
    cluster.restart("host1")
    new_ids = wait_for_stores(cluster, "host1", old_ids)
    assert [name for name in old_ids if new_ids[name] != old_ids[name]] == [directory.name]
    guest.write()
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(nodes=3, devices=2, replacement_delay=2)
def test_device_is_added_and_another_is_removed(cluster):
    guest = create_filled_guest(cluster)
    old_ids = wait_for_stores(cluster, "host1", ["device0", "device1"])
    restart_with_directories(cluster, "host1", ["added", *old_ids])
    store_ids = wait_for_stores(cluster, "host1", ["added", *old_ids])
    assert old_ids.items() < store_ids.items()

    del store_ids[find_used_directory(cluster, "host1").name]
    restart_with_directories(cluster, "host1", store_ids)
    assert wait_for_stores(cluster, "host1", store_ids) == store_ids
    guest.write()
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(devices=2)
def test_prepared_copy_goes_to_the_store_that_the_placement_service_chose(cluster):
    volume = create_filled_guest(cluster, 16 * MIB).volume
    host = volume.get_hosts_without_copy()[0]
    wait_for_stores(cluster, host, ["device0", "device1"])
    # This volume's store has the most free space, but the higher load.
    Volume(cluster, "thin", 1024 * MIB, host)
    Guest(Volume(cluster, "filled", 16 * MIB, host), host).fill()
    name = find_used_directory(cluster, host).name
    volume.prepare_migration(host)
    wait_until(lambda: get_stores(cluster, host)[name],
               lambda store: store["live_bytes"] > 24 * MIB)


@pytest.mark.cluster(nodes=3, devices=2, replacement_delay=1)
def test_host_starts_with_a_device_that_cannot_be_opened(cluster):
    guest = create_filled_guest(cluster)
    directory = find_used_directory(cluster, "host0")
    cluster.kill("host0")
    (directory / "log").unlink()
    (directory / "log").mkdir()
    cluster.restart("host0")
    wait_until(lambda: get_stores(cluster, "host0")[directory.name],
               lambda store: "Is a directory" in (store["failure"] or ""))
    guest.connect(guest.uri)
    guest.write()  # Requires a new copy on the other device.
    guest.volume.wait_until_converged()
    guest.check_content()


@requires_root
@pytest.mark.cluster(nodes=4, replacement_delay=600)
def test_missing_mount_is_neither_formatted_nor_lost(cluster, tmp_path):
    directory = cluster.get_data_directory("host0")
    file_system = tmp_path / "file_system"
    file_system.mkdir()
    run_or_skip("mount", "--types", "tmpfs", "tmpfs", file_system)
    try:
        cluster.kill("host0")
        cluster.run("dev wipe host0")
        run_tool("mount", "--bind", file_system, directory)
        cluster.restart("host0")
        store_ids = wait_for_stores(cluster, "host0", ["host0"])
        guest = create_filled_guest(cluster)
        cluster.kill("host0")
        run_tool("umount", "--lazy", directory)

        cluster.restart("host0")
        store = wait_until(lambda: get_stores(cluster, "host0")["host0"],
                           lambda store: "mount point" in (store["failure"] or ""))
        assert store["is_missing"] and store["id"] == store_ids["host0"]
        guest.connect(guest.uri)
        guest.write(0, MIB)
        guest.check_content()
        assert not list(directory.iterdir())

        run_tool("mount", "--bind", file_system, directory)
        assert wait_for_stores(cluster, "host0", store_ids) == store_ids
        guest.volume.wait_until_converged()
        assert guest.volume.get_member("host0")["filled_bytes"] <= MIB
        guest.check_content()
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", directory, file_system])


@requires_root
@pytest.mark.cluster(nodes=3, capacity="256MiB", preallocate="")
def test_store_on_a_block_device(cluster, tmp_path):
    image = tmp_path / "device.img"
    image.write_bytes(os.urandom(MIB))  # A used device, and larger than the store.
    os.truncate(image, 300 * MIB)
    device = run_or_skip("losetup", "--find", "--show", image)
    try:
        cluster.kill("host0")
        cluster.run("dev wipe host0")
        (cluster.get_data_directory("host0") / "log").symlink_to(device)
        cluster.restart("host0")
        store_ids = wait_for_stores(cluster, "host0", ["host0"])
        guest = create_filled_guest(cluster)
        cluster.kill("host0")
        with pytest.raises(CommandError, match="holds 1 replica"):
            cluster.run(f"store erase {cluster.get_data_directory('host0')}")
        for capacity in ("224MiB", "288MiB"):
            path, content = edit_config(cluster, "capacity", capacity)
            for command in (f"node --config {path} --check", "dev restart host0"):
                with pytest.raises(CommandError, match="configured size"):
                    cluster.run(command)
            path.write_text(content)
        cluster.restart("host0")
        assert wait_for_stores(cluster, "host0", store_ids) == store_ids
        guest.connect(guest.uri)
        guest.check_content()
        guest.volume.wait_until_converged()
        assert bytes(guest.expected[:4096]) in image.read_bytes()

        large = create_filled_guest(cluster, 64 * MIB, "large")
        allocated_bytes = image.stat().st_blocks * 512
        large.trim(0, 64 * MIB)
        wait_until(lambda: image.stat().st_blocks * 512 < allocated_bytes - 32 * MIB,
                   description="discards of the free segments, which punch holes in the image")
        guest.check_content()
    finally:
        run_tool("losetup", "--detach", device)  # Takes effect when the daemon closes it.


@pytest.mark.cluster(nodes=3)
def test_store_with_a_corrupt_map_page_is_replaced_without_an_operator(cluster):
    guest = create_filled_guest(cluster, 64 * MIB)
    old_ids = wait_for_stores(cluster, "host0", ["host0"])
    cluster.stop()
    corrupt_map_page(cluster.get_data_directory("host0"))
    cluster.start()
    guest.connect(guest.uri)
    guest.check_content()
    wait_until(lambda: get_stores(cluster, "host0").get("host0"),
               lambda store: store and not store["failure"] and store["id"] != old_ids["host0"])
    assert "is formatted, and" in cluster.read_log("host0")
    guest.write()
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_damaged_stores_are_kept_until_another_copy_answers(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("volume create unwritten --size 1MiB")
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    paths = {host: cluster.get_data_directory(host) / "map/CURRENT" for host in hosts}
    intact_content = paths["host1"].read_bytes()
    for path in paths.values():
        path.write_text("damaged")
    cluster.restart(*hosts)
    for host in hosts:
        assert "the store is damaged" in cluster.get_host(host)["store_failure"]

    paths["host1"].write_bytes(intact_content)
    cluster.restart("host1")
    guest.volume.waive_lost_members()
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()
    assert cluster.read_log("host0").count("is formatted, and") == 1


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("name", ["map", "map/CURRENT", "log"])
def test_last_copies_survive_the_absence_of_a_file(cluster, name):
    guest = create_filled_guest(cluster, MIB)
    hosts = cluster.get_host_names()
    paths = [cluster.get_data_directory(host) / name for host in hosts]
    cluster.kill(*hosts)
    for path in paths:
        path.rename(path.with_name("moved"))
    cluster.restart(*hosts)
    for host in hosts:
        wait_for_failure(cluster, host, "last copy")
    with pytest.raises(CommandError, match="last copy.*--force"):
        cluster.run(f"host discard-store host1 {cluster.get_data_directory('host1')}")

    # host0's copy then permits the format of the others, before they have noticed their files.
    cluster.run("dev pause host1 host2")
    for path in paths:
        assert not path.exists()
        path.with_name("moved").rename(path)
    wait_until(lambda: cluster.read_log("host0").count(" has store ") == 2,
               description="host0 to open its store without a reload")
    cluster.run("dev resume host1 host2")
    for host in hosts:
        wait_until(lambda: cluster.read_log(host).count(" has store ") == 2,
                   description=f"{host} to open a store")
        assert "is formatted, and" not in cluster.read_log(host)
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.cluster(nodes=3, devices=2)
def test_omitted_directories_rejoin(cluster):
    guest = create_filled_guest(cluster, MIB)
    names = {"device0", "device1"}
    store_ids = {host: wait_for_stores(cluster, host, names) for host in cluster.get_host_names()}
    used_names = {host: find_used_directory(cluster, host).name for host in store_ids}
    for host, name in used_names.items():
        restart_with_directories(cluster, host, names - {name})
        wait_for_failure(cluster, host, "no directory in data_directory")
    for host in store_ids:
        restart_with_directories(cluster, host, names)
        assert wait_for_stores(cluster, host, names) == store_ids[host]
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.cluster(nodes=4, devices=2, replacement_delay=1)
def test_drain_ends_although_a_store_is_missing(cluster):
    host = create_filled_guest(cluster, MIB).volume.get_remote_hosts()[0]
    names = {"device0", "device1"} - {find_used_directory(cluster, host).name}
    restart_with_directories(cluster, host, names)
    cluster.run(f"host drain {host} --wait")
    wait_for_stores(cluster, host, names)


@pytest.mark.cluster(nodes=4)
def test_unreadable_store_is_discarded_after_a_power_loss(cluster):
    guest = create_filled_guest(cluster, MIB)
    hosts = cluster.get_host_names()
    host = guest.volume.get_remote_hosts()[0]
    spare_host, = set(hosts) - set(guest.volume.run("show")["replica_hosts"])
    store_id = wait_for_stores(cluster, host, [host])[host]
    with pytest.raises(CommandError, match="no store .* is out of service"):
        cluster.run(f"host discard-store {host} {store_id} --force")
    cluster.kill(*hosts)
    cluster.run(f"dev wipe {spare_host}")
    log_path = cluster.get_data_directory(host) / "log"
    log_path.unlink()
    log_path.mkdir()
    cluster.restart(*hosts)
    wait_for_failure(cluster, host, "Is a directory")
    cluster.run(f"host discard-store {host} {store_id}")
    guest.connect(guest.uri)
    guest.check_content()
    guest.write(0, MIB)


@requires_root
@pytest.mark.cluster(nodes=3, capacity="64MiB", preallocate="")
def test_device_with_a_file_system_is_refused(cluster, tmp_path):
    image = tmp_path / "device.img"
    run_tool("mkfs.ext4", "-q", image, "80M")
    content = image.read_bytes()
    device = run_or_skip("losetup", "--find", "--show", image)
    try:
        cluster.kill("host0")
        cluster.run("dev wipe host0")
        (cluster.get_data_directory("host0") / "log").symlink_to(device)
        with pytest.raises(CommandError, match="signature of type ext4.*wipefs"):
            cluster.restart("host0")
        assert image.read_bytes() == content
        run_tool("wipefs", "--all", device)
        cluster.restart("host0")
        wait_for_stores(cluster, "host0", ["host0"])
    finally:
        run_tool("losetup", "--detach", device)


def edit_config(cluster, key, value):
    """Returns the path of host0's configuration file, and its previous content."""
    path = Path(cluster.get_processes()["host0"]["config_path"])
    content = path.read_text()
    path.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', content))
    return path, content


@pytest.mark.cluster(nodes=3)
def test_reload_that_would_end_the_connections_is_refused(cluster):
    guest = create_filled_guest(cluster, MIB)
    processes = cluster.get_processes()
    for key, value, cause in [
            ("certificate_file", "/dev/null", "/dev/null"),
            ("listen_address", processes["etcd"]["listen_address"], "in use"),
            ("socket_directory", "/dev/null/sockets", "socket_directory"),
            ("capacity", "777MiB", "configured size")]:
        path, content = edit_config(cluster, key, value)
        os.kill(processes["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: re.search(f"refusing to reload.*{cause}", cluster.read_log("host0")),
                   description=f"the refusal of {key}")
        if key == "capacity":
            with pytest.raises(CommandError, match=cause):
                cluster.run(f"node --config {path} --check")
        path.write_text(content)
        guest.write(0, MIB)


@pytest.mark.cluster(nodes=4)
def test_guest_survives_a_reload_after_which_every_store_is_refused(cluster):
    guest = create_filled_guest(cluster, MIB)
    path, content = edit_config(cluster, "data_directory", cluster.get_data_directory("host1"))
    cluster.reload("host0")
    assert "belongs to host 'host1'" in cluster.read_log("host0")
    guest.write(0, MIB)
    path.write_text(content)
    cluster.reload("host0")
    guest.check_content()
    guest.volume.wait_until_converged()


def test_second_daemon_of_a_host_is_refused(cluster):
    guest = create_filled_guest(cluster, MIB)
    with pytest.raises(CommandError, match="is locked"):
        cluster.run(f"node --config {cluster.get_processes()['host0']['config_path']}")
    guest.write(0, MIB)


@pytest.mark.cluster(nodes=3, capacity="64MiB", preallocate="")
def test_interrupted_preallocation_is_repeated(cluster):
    cluster.kill("host0")
    cluster.run("dev wipe host0")
    partial_log = cluster.get_data_directory("host0") / "log.partial"
    partial_log.write_bytes(bytes(MIB))
    cluster.restart("host0")
    wait_for_stores(cluster, "host0", ["host0"])
    assert not partial_log.exists()
    assert partial_log.with_suffix("").stat().st_blocks * 512 >= 64 * MIB


@requires_root
@pytest.mark.cluster(nodes=3, capacity="100MiB", preallocate="")
def test_space_of_an_interrupted_preallocation_is_available_at_once(cluster):
    """Like XFS's background work, the open descriptor delays the effect of an unlink."""
    cluster.kill("host0")
    cluster.run("dev wipe host0")
    directory = cluster.get_data_directory("host0")
    run_or_skip("mount", "--types=tmpfs", "--options=size=128m", "tmpfs", directory)
    try:
        with (directory / "log.partial").open("wb", buffering=0) as partial_log:
            partial_log.write(bytes(64 * MIB))
            cluster.restart("host0")
            wait_for_stores(cluster, "host0", ["host0"])
    finally:
        cluster.kill("host0")
        run_or_skip("umount", "--lazy", directory)


def test_partial_file_that_is_a_link_to_the_log_keeps_the_data(cluster):
    """A crash between link() and unlink() leaves both names."""
    guest = create_filled_guest(cluster, MIB)
    store_ids = wait_for_stores(cluster, "host0", ["host0"])
    cluster.kill("host0")
    partial_log = cluster.get_data_directory("host0") / "log.partial"
    os.link(partial_log.with_suffix(""), partial_log)
    cluster.restart("host0")
    assert wait_for_stores(cluster, "host0", ["host0"]) == store_ids
    assert not partial_log.exists()
    guest.volume.wait_until_converged()
    guest.volume.run("verify")
