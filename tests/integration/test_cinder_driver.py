"""The Cinder driver on a real cluster and a mock of Cinder, through restores and kills."""

import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from remora_openstack.cli import Cli, CommandError

from tests.support.cluster import BUILD_DIRECTORY, GIB, MIB
from tests.support.fake_openstack import FakeCinder, VolumeIsBusy, make_image, restore_rows
from tests.support.guest import assert_fenced, connect_nbd
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=4)
run_command_once = Cli.run_command_once


class Killed(BaseException):
    """Passes the driver's handlers, as the end of its process does."""


@pytest.fixture
def cinder(cluster, monkeypatch):
    monkeypatch.setenv("PATH", str(BUILD_DIRECTORY), prepend=os.pathsep)
    return FakeCinder(cluster.directory / "clients/volume-manager")


@contextmanager
def open_volume(cluster, volume):
    yield connect_nbd(cluster.run(f"volume attach {volume.name} --host host1")["nbd_uri"])
    cluster.run(f"volume detach {volume.name}")


def read_prefix(cluster, volume):
    with open_volume(cluster, volume) as handle:
        return bytes(handle.pread(512, 0)).rstrip(b"\0")


def list_volume_names(cluster):
    return {volume["name"] for volume in cluster.run("volume list")["volumes"]}


def list_snapshot_names(cluster):
    return {entry["name"] for entry in cluster.run("snapshot list")["snapshots"]}


def run_until_killed(call, change_count):
    """Kills `call` after that many commands other than reads. Returns false if it has fewer."""
    changes = itertools.count(1)

    def run_command(cli, *arguments, **options):
        output = run_command_once(cli, *arguments, **options)
        if arguments[1] not in ("show", "list") and next(changes) == change_count:
            raise Killed
        return output
    with patch.object(Cli, "run_command_once", run_command):
        try:
            call()
        except Killed:
            return True
    return False


def list_transfer_hosts(cluster):
    return [volume["owner"] for volume in cluster.run("volume list --state importing")["volumes"]
            if volume["owner"]]


def kill_transfer(cluster, call):
    """Kills `call` and its command once that has changed the volume, or has ended."""
    def run_command(cli, *arguments, **options):
        if arguments[1] not in ("import", "restore", "rollback"):
            return run_command_once(cli, *arguments, **options)
        with subprocess.Popen(["remora", *arguments, "--cluster", cluster.directory]) as process:
            wait_until(lambda: process.poll() is not None or list_transfer_hosts(cluster))
            process.kill()
        raise Killed
    with patch.object(Cli, "run_command_once", run_command), pytest.raises(Killed):
        call()


def test_restored_database_keeps_a_deleted_volume_and_snapshot(cluster, cinder):
    volume, migrated_volume, parent = (cinder.create_volume() for _ in range(3))
    migrated_volume._name_id, migrated_volume.id = migrated_volume.id, "other"
    snapshot = cinder.create_snapshot(parent)
    clones = [cinder.create_volume(source) for source in (volume, migrated_volume, snapshot)]
    cinder.delete_volume(volume)
    cinder.delete_volume(migrated_volume)
    cinder.delete_snapshot(snapshot)
    restore_rows(volume, migrated_volume, snapshot)
    for clone in clones:
        cinder.delete_volume(clone)
    cinder.collect_garbage()
    assert list_volume_names(cluster) >= {volume.name, migrated_volume.name}
    assert list_snapshot_names(cluster) == {snapshot.name}


def test_each_use_cancels_a_deletion(cluster, cinder):
    driver = cinder.driver
    uses = [lambda volume, _: cinder.create_attachment(volume, "host1"),
            lambda volume, _: cinder.create_snapshot(volume),
            lambda volume, _: driver.extend_volume(volume, 2),
            lambda volume, _: driver.accept_transfer(None, volume, "user", "red"),
            lambda volume, _: cinder.reimage_volume(volume, make_image(b"image")),
            lambda volume, _: cinder.unmanage_volume(volume),
            lambda volume, snapshot: driver.revert_to_snapshot(None, volume, snapshot),
            lambda _, snapshot: cinder.delete_volume(cinder.create_volume(snapshot)),
            lambda _, snapshot: cinder.unmanage_snapshot(snapshot)]
    for index, use_volume in enumerate(uses):
        volume = cinder.create_volume()
        snapshot = cinder.create_snapshot(volume)
        clone = cinder.create_volume(snapshot)
        cinder.delete_snapshot(snapshot)
        cinder.delete_volume(volume)
        restore_rows(volume, snapshot)
        use_volume(volume, snapshot)
        cluster.run(f"volume detach {volume.name}")  # The instance stops.
        volume.deleted = snapshot.deleted = True  # A second restore, of a later dump.
        cinder.delete_volume(clone)
        cinder.collect_garbage()
        assert volume.name in list_volume_names(cluster), index
        assert (snapshot.name in list_snapshot_names(cluster)) == (index >= 6), index


def test_unmanaged_snapshot_outlives_its_clone_and_its_volume(cluster, cinder):
    volume = cinder.create_volume()
    snapshot = cinder.create_snapshot(volume)
    clone = cinder.create_volume(snapshot)
    cinder.unmanage_snapshot(snapshot)
    for deleted_volume in (clone, volume):
        cinder.delete_volume(deleted_volume)
        cinder.collect_garbage()
        assert list_snapshot_names(cluster) == {snapshot.name}
    cluster.run(f"snapshot delete {volume.name}@{snapshot.name}")
    cinder.collect_garbage()
    assert list_volume_names(cluster) == set()


def test_deleted_snapshot_is_collected_after_a_purge_and_any_kill(cluster, cinder):
    volume = cinder.create_volume()
    for change_count in itertools.count(1):
        snapshot = cinder.create_snapshot(volume)
        clone = cinder.create_volume(snapshot)
        cinder.delete_snapshot(snapshot)
        cinder.snapshots.clear()
        was_killed = run_until_killed(lambda: cinder.delete_volume(clone), change_count)
        if was_killed:
            cinder.collect_garbage()
        assert (list_volume_names(cluster), list_snapshot_names(cluster)) == ({volume.name}, set())
        if not was_killed:
            break


def test_unconfirmed_snapshot_is_taken_again(cluster, cinder):
    volume, outputs = cinder.create_volume(), []

    def run_command(cli, *arguments, **options):
        output = run_command_once(cli, *arguments, **options)
        if arguments[:2] == ("snapshot", "create"):
            outputs.append(output)
            if len(outputs) == 1:
                raise CommandError(arguments, "unknown", "the members have not confirmed it")
        return output
    with patch.object(Cli, "run_command_once", run_command):
        snapshot = cinder.create_snapshot(volume)
    assert outputs[-1] and list_snapshot_names(cluster) == {snapshot.name}


def test_collection_continues_after_a_refusal(cluster, cinder):
    volumes = sorted((cinder.create_volume() for _ in range(2)), key=lambda volume: volume.name)
    for volume in volumes:
        cluster.run(f"snapshot create {volume.name}@backup")
        cluster.run(f"volume label {volume.name} cinder.state=deleted")
        volume.deleted = True
    cluster.run(f"snapshot attach {volumes[0].name}@backup --host host1")
    cinder.collect_garbage()
    assert list_volume_names(cluster) == {volumes[0].name}


def test_only_the_drivers_clone_sources_expire(cluster, cinder):
    volume = cinder.create_volume()
    assert run_until_killed(lambda: cinder.create_volume(volume), 1)
    cluster.run(f"snapshot create {volume.name}@clone-test")
    with patch("time.time", return_value=time.time() + 7200):
        cinder.collect_garbage()
    assert list_snapshot_names(cluster) == {"clone-test"}


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_end_of_the_last_connection_fences_every_host(cluster, cinder, is_concurrent):
    for is_migrated, order in itertools.product((False, True), (1, -1)):
        volume = cinder.create_volume()
        attachments = [cinder.create_attachment(volume, host) for host in ("host1", "host2")]
        uris = [cluster.run(f"volume {command}")["nbd_uri"] for command in (
            f"attach {volume.name} --host host1", f"prepare-migration {volume.name} --to host2")]
        handles = [connect_nbd(uri) for uri in uris]
        if is_concurrent:
            handles[is_migrated].pwrite(bytes(512), 0)
            cinder.delete_attachments(*attachments[::order])
        else:
            for attachment in attachments[::order]:
                handles[is_migrated].pwrite(bytes(512), 0)
                cinder.delete_attachments(attachment)
        for handle, uri in zip(handles, uris):
            assert_fenced(handle, uri)
        cinder.delete_volume(volume)


def test_leftover_connection_ends_while_the_owner_is_frozen(cluster, cinder):
    volume = cinder.create_volume()
    source, destination = (cinder.create_attachment(volume, host) for host in ("host1", "host2"))
    uri = cluster.run(f"volume migrate {volume.name} --to host2")["nbd_uri"]
    handle = connect_nbd(uri)
    cluster.pause("host2")
    cinder.delete_attachments(destination)
    cinder.delete_attachments(source)
    cinder.create_attachment(volume, "host3")
    cluster.resume("host2")
    assert_fenced(handle, uri)
    assert cluster.run(f"volume show {volume.name}")["owner"] == "host3"


def test_killed_connection_leaves_no_owner(cinder):
    volume = cinder.create_volume()
    assert run_until_killed(lambda: cinder.create_attachment(volume, "host1"), 1)
    cinder.delete_attachments(*cinder.attachments)
    cinder.delete_volume(volume)


def test_reused_image_id_gets_its_own_content(cluster, cinder):
    first = make_image(b"private", created_at=1)
    unhashed = {**first, "checksum": None}
    images = [first, make_image(b"other", id=first["id"], created_at=1),
              {**first, "created_at": 2, "content": b"stated hash"},
              {**unhashed, "content": b"external"}, {**unhashed, "content": b"changed"}]
    for image in images:
        assert read_prefix(cluster, cinder.create_volume(image)) == image["content"]
    assert read_prefix(cluster, cinder.create_volume({**first, "content": b""})) == b"private"


def test_image_that_0_5_0_cached_serves_only_its_existing_clones(cluster, cinder):
    image, volume = make_image(b"new"), cinder.add_volume_row()
    name = f"image-{image['id']}"
    cluster.run(f"volume create {name} --size 4MiB --label cinder.state=image")
    cinder.reimage_volume(SimpleNamespace(id=name, name=name, size=1), make_image(b"old"))
    cluster.run(f"snapshot create {name}@base")
    cluster.run(f"volume clone {name}@base {volume.name} --label cinder.state=live")
    cinder.collect_garbage()
    assert read_prefix(cluster, volume) == b"old"
    assert read_prefix(cluster, cinder.create_volume(image)) == b"new"
    cinder.delete_volume(volume)
    cinder.collect_garbage()
    assert name not in list_volume_names(cluster)


def test_killed_import_is_collected_or_repeated(cluster, cinder):
    cluster.run("volume create image-foreign --size 4MiB")
    for change_count in itertools.count(1):
        images = [make_image(b"image") for _ in range(2)]
        for image in images:
            was_killed = run_until_killed(lambda: cinder.create_volume(image), change_count)
        assert read_prefix(cluster, cinder.create_volume(images[0])) == b"image"
        for volume in cinder.volumes[-3:]:
            cinder.delete_volume(volume)
        cinder.collect_garbage()
        assert list_volume_names(cluster) == {"image-foreign"}
        if not was_killed:
            break


def test_import_of_another_machine_is_collected_only_after_a_day(cluster, cinder):
    kill_transfer(cluster, lambda: cinder.create_volume(make_image(os.urandom(32 * MIB))))
    cinder.driver = cinder.start_driver("host1")
    cinder.collect_garbage()
    assert len(list_volume_names(cluster)) == 1
    with patch("time.time", return_value=time.time() + 2 * 86400):
        cinder.collect_garbage()
    assert list_volume_names(cluster) == set()


@pytest.mark.parametrize("has_label", [True, False], ids=["current", "0.5.0"])
def test_killed_reimage_can_be_repeated_or_deleted(cluster, cinder, has_label):
    volumes = [cinder.create_volume() for _ in range(2)]
    for volume in volumes:
        cluster.run(f"volume limit {volume.name} --bandwidth 1MiB")
        kill_transfer(cluster, lambda: cinder.reimage_volume(volume, make_image(b"x" * 128 * MIB)))
        cluster.run(f"volume limit {volume.name} --bandwidth 0")
        if not has_label:
            cluster.run(f"volume label {volume.name} --remove cinder.transfer")
        with pytest.raises(CommandError, match="has not finished"):
            cinder.create_attachment(volume, "host1")
        if volume is volumes[0]:
            cinder.reimage_volume(volume, make_image(b"image"))
            assert read_prefix(cluster, volume) == b"image"
        cinder.delete_volume(volume)
    assert list_volume_names(cluster) == set()


def test_attachment_after_a_killed_transfer_is_not_taken(cluster, cinder):
    volume, image = cinder.create_volume(), make_image(b"image")
    assert run_until_killed(lambda: cinder.reimage_volume(volume, image), 1)
    cinder.create_attachment(volume, "host1")
    with pytest.raises(CommandError, match="attached to host"):
        cinder.reimage_volume(volume, image)
    with pytest.raises(Exception, match=volume.name):
        cinder.delete_volume(volume)
    assert cluster.run(f"volume show {volume.name}")["owner"] == "host1"


@pytest.mark.parametrize("failure_count", [1, 4], ids=["before_retry", "after_last_attempt"])
def test_attachment_after_a_failed_transfer_is_not_taken(cluster, cinder, failure_count):
    volume, image = cinder.create_volume(), make_image(b"image")
    handles, errors = [], []

    def run_command(cli, *arguments, **options):
        if arguments[1] == "restore" and len(errors) < failure_count:
            errors.append(CommandError(arguments, "failed_precondition", "host host0 is down"))
            raise errors[-1]
        return run_command_once(cli, *arguments, **options)

    def attach_after_last_failure(*_):
        if len(errors) == failure_count and not handles:
            attachment = cluster.run(f"volume attach {volume.name} --host host1")
            handles.append(connect_nbd(attachment["nbd_uri"]))
    with (patch.object(Cli, "run_command_once", run_command),
          patch("remora_openstack.cli.time", SimpleNamespace(sleep=attach_after_last_failure)),
          pytest.raises(CommandError, match="attached to host host1|host0 is down")):
        cinder.reimage_volume(volume, image)
    attach_after_last_failure()
    with pytest.raises(VolumeIsBusy):
        cinder.delete_volume(volume)
    handles[0].pwrite(bytes(512), 0)


def test_killed_revert_can_be_repeated_or_deleted(cluster, cinder):
    content = os.urandom(64 * MIB)
    volume = cinder.create_volume()
    cinder.reimage_volume(volume, make_image(content))
    snapshot = cinder.create_snapshot(volume)

    def revert_volume():
        cinder.driver.revert_to_snapshot(None, volume, snapshot)

    def interrupt_revert():
        with open_volume(cluster, volume) as handle:
            handle.trim(len(content), 0)
        kill_transfer(cluster, revert_volume)
        cluster.run(f"volume detach {volume.name} --force")
        return cluster.run(f"volume show {volume.name}")["is_importing"]
    wait_until(interrupt_revert)
    revert_volume()
    assert read_prefix(cluster, volume) == content[:512].rstrip(b"\0")
    wait_until(interrupt_revert)
    cinder.delete_snapshot(snapshot)
    cinder.delete_volume(volume)
    assert list_volume_names(cluster) == set()


def test_revert_finishes_after_the_crash_of_its_host(cluster, cinder):
    volume = cinder.create_volume()
    cinder.reimage_volume(volume, make_image(b"x" * 64 * MIB))
    snapshot = cinder.create_snapshot(volume)

    def kill_host_in_revert():
        with open_volume(cluster, volume) as handle:
            handle.trim(64 * MIB, 0)
        with ThreadPoolExecutor() as executor:
            revert = executor.submit(cinder.driver.revert_to_snapshot, None, volume, snapshot)
            hosts = wait_until(lambda: list_transfer_hosts(cluster),
                               lambda hosts: hosts or revert.done())
            if hosts:
                cluster.kill(*hosts)
                cluster.restart(*hosts)
            revert.result()
        return hosts
    wait_until(kill_host_in_revert)
    assert read_prefix(cluster, volume) == b"x" * 512


@pytest.mark.parametrize("action", ["attach", "reimage", "import"])
def test_call_is_repeated_while_its_host_restarts(cluster, cinder, action):
    volume, image = cinder.create_volume(), make_image(b"image")
    cluster.kill("host0")
    wait_until(lambda: not cluster.get_host("host0")["is_up"], description="host0 to be down")

    def restart_host(delay_s):
        if not cluster.get_host("host0")["is_up"]:
            cluster.restart("host0")
            wait_until(lambda: cluster.get_host("host0")["is_up"], description="host0 to be up")
        time.sleep(delay_s)
    with patch("remora_openstack.cli.time", SimpleNamespace(sleep=restart_host)):
        if action == "attach":
            cinder.create_attachment(volume, "host0")
            assert cluster.run(f"volume show {volume.name}")["owner"] == "host0"
            return
        if action == "reimage":
            cinder.reimage_volume(volume, image)
        else:
            volume = cinder.create_volume(image)
    assert read_prefix(cluster, volume) == b"image"


def test_revert_is_repeated_if_its_host_fails_before_the_first_write(cluster, cinder):
    volume = cinder.create_volume()
    snapshot = cinder.create_snapshot(volume)
    cinder.reimage_volume(volume, make_image(b"image"))
    attempt_indexes = itertools.count()

    def run_command(cli, *arguments, **options):
        if arguments[1] == "rollback" and next(attempt_indexes) == 0:
            cluster.run(f"volume attach {volume.name} --host host1")
            raise CommandError(arguments, "failed_precondition", '"count changes" call failed')
        return run_command_once(cli, *arguments, **options)
    with patch.object(Cli, "run_command_once", run_command):
        cinder.driver.revert_to_snapshot(None, volume, snapshot)
    assert read_prefix(cluster, volume) == b""


def test_start_deletes_only_its_backends_partial_files(cinder):
    volume = cinder.add_volume_row()
    restarted_driver, other_driver = cinder.start_driver("host0"), cinder.start_driver("host1")

    def restart_during_export(name, raw_path):
        """The files are those that a kill at this point would leave."""
        partial_path = Path(raw_path).with_name("remora-partial-abcdef")
        partial_path.touch()
        other_driver.do_setup(None)
        assert partial_path.exists()
        restarted_driver.do_setup(None)
        assert not list(cinder.conversion_directory.iterdir())
        raise Killed
    with (patch.object(cinder.driver._store, "read_image", restart_during_export),
          pytest.raises(Killed)):
        cinder.driver.copy_volume_to_image(None, volume, None, {})


def test_volume_is_usable_after_an_extend_that_cinder_has_not_recorded(cluster, cinder):
    def get_size_gib(volume):
        return cluster.run(f"volume show {volume.name}")["size_bytes"] / GIB

    volume = cinder.create_volume()
    old_snapshot = cinder.create_snapshot(volume)
    assert run_until_killed(lambda: cinder.driver.extend_volume(volume, 3), 1)
    sources = (old_snapshot, cinder.create_snapshot(volume), volume)
    assert [get_size_gib(cinder.create_volume(source)) for source in sources] == [1, 3, 3]
    cinder.driver.revert_to_snapshot(None, volume, old_snapshot)
    for requested_size_gib, expected_size_gib in [(2, 3), (4, 4)]:
        cinder.driver.extend_volume(volume, requested_size_gib)
        assert get_size_gib(volume) == expected_size_gib
