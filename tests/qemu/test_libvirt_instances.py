"""Two instances of one domain, under real libvirt daemons."""

import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.libvirt import DOMAIN_NAME, run_libvirt_host
from tests.qemu.libvirt_relay import migrate_without_finish_reply
from tests.qemu.test_libvirt import LIVE_OPTIONS
from tests.qemu.test_libvirt_incoming import install_earlier_hook
from tests.support.cluster import MIB, CommandError
from tests.support.guest import connect_nbd
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

site = test_libvirt.site
pytestmark = [test_libvirt.pytestmark,
              pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])]


def add_restore_override(xml):
    element = ("<remora:attachments xmlns:remora='urn:remora:attachments' "
               "skip_restore_check='yes'/>")
    return re.sub("(?s)</uuid>(.*</metadata>|.*<metadata/>)?",
                  f"</uuid><metadata>{element}</metadata>", xml)


@pytest.mark.parametrize("has_metadata", [True, False])
def test_fenced_domain_does_not_migrate(site, has_metadata):
    if not has_metadata:
        site.source.run_domain_command("metadata", "urn:remora:attachments", "--live", "--remove")
    for volume in site.volumes:
        volume.run("detach", "--force")
    with run_libvirt_host(site.deployment, "host2") as replacement:
        replacement.wait_until_ready()
        site.boot(replacement)
        with pytest.raises(CommandError, match="was fenced"):
            site.source.migrate_to(site.destination, *LIVE_OPTIONS)
        assert site.get_hosts() == {("host2", None)}
        write_block(replacement, "vdb", "replacement")
        replacement.run_domain_command("destroy")
    with pytest.raises(CommandError, match="was fenced"):
        site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {(None, None)}


def test_start_after_an_offline_migration_is_refused_before_qemu_runs(site):
    site.source.migrate_to(site.destination, "--offline", "--persistent")
    with pytest.raises(CommandError, match="(?s)prepare begin.*attached to host host0"):
        site.destination.run_domain_command("start")


def test_old_mark_does_not_apply_to_a_definition_with_metadata(site):
    site.source.migrate_to(site.destination, "--offline", "--persistent")
    xml_path = site.deployment.directory / "running.xml"
    xml_path.write_text(site.source.run_domain_command("dumpxml", "--migratable"))
    site.destination.run_virsh("define", str(xml_path))
    install_earlier_hook(site.destination, "prepare",
                         "touch -d '-2 min' /etc/libvirt/qemu/*.xml; "
                         "touch -d '-1 min' /run/remora-libvirt/.incoming-*")
    with pytest.raises(CommandError, match="(?s)prepare begin.*attached to host host0"):
        site.destination.run_domain_command("start")


def test_saved_domain_is_restored_after_a_metadata_recovery(site):
    site.source.run_domain_command("managedsave")
    site.deployment.get_machine("placement0").run("metadata recover")
    site.deployment.administrator.wait_for_leader()
    site.source.run_domain_command("start")
    assert site.get_hosts() == {("host0", None)}


def test_volumes_follow_a_running_destination_without_the_release_of_the_source(site):
    write_block(site.source, "vdb", "source")
    hook = site.source.root_directory / "etc/libvirt/hooks/qemu.d/delay"
    hook.write_text('#!/bin/sh\ncat >/dev/null\n'
                    'while [ "$2" = release ] && [ -e "$0" ]; do sleep 0.1; done\n')
    hook.chmod(0o755)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(site.source.migrate_to, site.destination, *LIVE_OPTIONS)
        try:
            wait_until(site.get_hosts, lambda hosts: hosts == {("host1", None)}, "the switchover")
        finally:
            hook.unlink()
        migration.result()
    site.destination.wait_for_agent()
    assert read_block(site.destination, "vdb") == "source"


def test_domain_that_was_restored_paused_migrates(site):
    def get_metadata():
        xml = site.source.run_domain_command("dumpxml")
        return xml.partition("<metadata>")[2].partition("</metadata>")[0]

    wait_until(get_metadata, description="the metadata of the started domain")
    saved_metadata = get_metadata()
    for command in ("suspend", "managedsave", "start"):
        site.source.run_domain_command(command)
    wait_until(get_metadata, lambda metadata: metadata != saved_metadata, "the new attachment ids")
    site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {("host1", None)}


def test_fenced_domain_is_not_restored_over_newer_data(site):
    site.volumes[0].run("detach", "--force")
    site.source.run_domain_command("managedsave")
    connect_nbd(site.volumes[0].attach("host0")).pwrite(b"newer".ljust(4096), 0)
    with pytest.raises(CommandError, match="must be detached"):
        site.source.run_domain_command("start")
    site.volumes[0].run("detach")
    with pytest.raises(CommandError, match="older than volume vdb"):
        site.source.run_domain_command("start")
    assert site.get_hosts() == {(None, None)}
    site.source.run_domain_command("start", "--force-boot")
    site.source.wait_for_agent()
    assert read_block(site.source, "vdb") == "newer"


def test_saved_domain_is_not_restored_on_a_recreated_volume(site):
    site.source.wait_for_metadata()
    site.source.run_domain_command("managedsave")
    site.volumes[0].run("delete")
    site.volumes[0].run("create", f"--size {site.volumes[0].size_bytes}")
    with pytest.raises(CommandError, match="vdb was created after"):
        site.source.run_domain_command("start")

    site.deployment.add_host("host3")
    site.deployment.administrator.run("host drain host2 --wait")
    assert site.volumes[0].get_status()["epoch"]
    with pytest.raises(CommandError, match="discard the state"):
        site.source.run_domain_command("start")

    site.volumes[0].attach("host1")
    site.volumes[0].run("detach")
    with pytest.raises(CommandError, match="older than volume vdb"):
        site.source.run_domain_command("start")


def test_saved_destination_is_not_restored_after_its_source_has_written_again(site):
    site.destination.run_virsh("define", "/dev/stdin", stdin=site.xml)
    write_block(site.source, "vdb", "old")
    migrate_without_finish_reply(site.source, site.destination)
    site.destination.wait_for_metadata()
    site.destination.run_domain_command("managedsave")
    wait_until(site.get_hosts, lambda hosts: hosts == {("host0", None)}, "the abort")
    site.source.wait_for_agent()
    write_block(site.source, "vdb", "newer")
    site.source.run_domain_command("destroy")
    with pytest.raises(CommandError, match="older than volume vdb"):
        site.destination.run_domain_command("start")


def test_saved_domain_is_restored_until_another_instance_has_written(site):
    host = site.destination
    write_block(site.source, "vdc", "source")
    site.source.migrate_to(host, *LIVE_OPTIONS)
    host.wait_for_agent()
    host.wait_for_metadata()
    write_block(host, "vdb", "destination")
    host.run_domain_command("save", "/run/state")
    for volume in site.volumes:
        connect_nbd(volume.attach("host2")).pread(4096, 0)
        volume.run("detach")
    host.run_virsh("restore", "/run/state")
    host.run_domain_command("destroy")
    host.run_virsh("restore", "/run/state")
    host.wait_for_agent()
    write_block(host, "vdb", "restored")
    host.run_domain_command("destroy")
    with pytest.raises(CommandError, match="older than volume vdb"):
        host.run_virsh("restore", "/run/state")
    xml = re.sub("(?s)<metadata>.*</metadata>", "",
                 host.run_virsh("save-image-dumpxml", "/run/state"))
    with pytest.raises(CommandError, match="skip_restore_check"):
        host.run_virsh("restore", "/run/state", "--xml", "/dev/stdin", stdin=xml)
    host.run_virsh("restore", "/run/state", "--xml", "/dev/stdin", stdin=add_restore_override(xml))


def create_memory_snapshot(host, path):
    host.run_domain_command(
        "snapshot-create-as", "--no-metadata", f"--memspec=file={path}",
        *(f"--diskspec={device},snapshot=no" for device in ("vda", "vdb", "vdc")))
    host.wait_for_agent()


def list_memory_snapshot_ids(host):
    return re.findall(r"memory_snapshot_id=.(\w+)", host.run_domain_command("dumpxml"))


def wait_for_new_memory_snapshot_id(host, previous_ids):
    wait_until(lambda: list_memory_snapshot_ids(host) != previous_ids,
               description="the hook's background process to set the metadata")


def test_memory_snapshot_is_not_restored_over_later_writes_of_its_instance(site):
    host = site.source
    create_memory_snapshot(host, "/run/state")
    write_block(host, "vdb", "later")
    host.run_domain_command("destroy")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")


def test_only_the_save_after_two_memory_snapshots_is_restored(site):
    host = site.source
    for path in ("/run/first", "/run/second"):
        previous_ids = list_memory_snapshot_ids(host)
        create_memory_snapshot(host, path)
        write_block(host, "vdb", "later")
        wait_for_new_memory_snapshot_id(host, previous_ids)
    host.run_domain_command("save", "/run/state")
    for path in ("/run/first", "/run/second"):
        with pytest.raises(CommandError, match="older than volume vd"):
            host.run_virsh("restore", path)
    host.run_virsh("restore", "/run/state")


def test_memory_snapshot_is_not_restored_after_its_instance_was_fenced(site):
    host = site.source
    create_memory_snapshot(host, "/run/state")
    write_block(host, "vdb", "later")
    for volume in site.volumes:
        volume.run("attach", "--host host2 --force")
        volume.run("detach")
    host.run_domain_command("destroy")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")


@pytest.mark.parametrize("arguments", [("destroy",), ("save", "/run/saved")])
def test_memory_snapshot_that_the_hook_has_missed_is_not_restored(site, arguments):
    host = site.source
    host.kill_hook_processes()
    create_memory_snapshot(host, "/run/state")
    write_block(host, "vdb", "later")
    host.run_domain_command(*arguments)
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")


@pytest.mark.parametrize("is_suspended", [False, True])
def test_only_the_save_after_a_restart_of_the_hook_is_restored(site, is_suspended):
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    host.kill_hook_processes()
    create_memory_snapshot(host, "/run/state")
    write_block(host, "vdb", "later")
    if is_suspended:
        host.run_domain_command("suspend")
    host.record_domain()
    wait_for_new_memory_snapshot_id(host, previous_ids)
    host.run_domain_command("save", "/run/saved")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")
    host.run_virsh("restore", "/run/saved")


def test_memory_snapshot_during_a_stall_before_a_suspend_is_not_restored(site):
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    with host.pause_hook_processes():
        create_memory_snapshot(host, "/run/state")
        write_block(host, "vdb", "later")
        host.run_domain_command("suspend")
    wait_for_new_memory_snapshot_id(host, previous_ids)
    host.run_domain_command("save", "/run/saved")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")
    host.run_virsh("restore", "/run/saved")


def test_save_is_restored_after_an_incomplete_status_file(site):
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    write_block(host, "vdb", "saved")
    (host.root_directory / f"run/libvirt/qemu/{DOMAIN_NAME}.xml.new").write_text("<domstatus")
    wait_for_new_memory_snapshot_id(host, previous_ids)
    host.run_domain_command("save", "/run/state")
    host.run_virsh("restore", "/run/state")


def test_save_is_restored_after_a_stall_and_a_failed_save(site):
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    write_block(host, "vdb", "saved")
    with host.block_background_process():  # A new id would not reach the image.
        with host.pause_hook_processes():
            with pytest.raises(CommandError):
                host.run_domain_command("save", "/run/absent/state")
            for command in ("suspend", "resume"):
                host.run_domain_command(command)
        assert list_memory_snapshot_ids(host) == previous_ids
        host.run_domain_command("save", "/run/state")
    host.run_virsh("restore", "/run/state")


def test_save_that_libvirtd_has_not_finished_changes_the_id(site):
    """Its image may be complete, although the domain resumes."""
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    os.mkfifo(host.root_directory / "run/state")
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_domain_command, "save", "/run/state")
        with open(host.root_directory / "run/state", "rb"):
            host.restart_daemon("KILL")
        with pytest.raises(CommandError):
            save.result()
    wait_for_new_memory_snapshot_id(host, previous_ids)


def test_memory_snapshot_during_a_stall_in_the_metadata_write_is_not_restored(site):
    host = site.source
    previous_ids = list_memory_snapshot_ids(host)
    command = [*host.make_command_prefix(), "pgrep", "--exact", "flock"]
    with ExitStack() as stack:
        with host.block_background_process():
            create_memory_snapshot(host, "/run/first")
            wait_until(lambda: subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0,
                       description="the hook's virsh command to block")
            stack.enter_context(host.pause_hook_processes())
        wait_until(lambda: list_memory_snapshot_ids(host) != previous_ids, description="a new id")
        create_memory_snapshot(host, "/run/state")
    write_block(host, "vdb", "later")
    host.run_domain_command("save", "/run/saved")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")


@pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="requires a loop device")
def test_save_with_a_hung_data_device_releases_its_volumes_and_is_restored(site):
    """The frozen file system covers the data directory only in the hook's mount namespace."""
    host = site.source
    image = site.deployment.directory / "frozen.ext4"
    data_directory = site.deployment.directory / "host0/data"
    prefix = host.make_command_prefix()
    write_block(host, "vdb", "saved")
    subprocess.run(["mkfs.ext4", "-qF", image, "8M"], check=True, capture_output=True)
    subprocess.run([*prefix, "mount", "-o", "loop", image, data_directory], check=True)
    subprocess.run([*prefix, "fsfreeze", "--freeze", data_directory], check=True)
    try:
        host.run_domain_command("save", "/run/state")
        wait_until(lambda: site.get_hosts() == {(None, None)}, description="the release")
        host.run_virsh("restore", "/run/state")
    finally:
        subprocess.run([*prefix, "fsfreeze", "--unfreeze", data_directory], check=True)


def test_memory_snapshot_without_a_status_file_is_not_restored(site):
    """The directory fails libvirt's open(), and statvfs() does not show that."""
    host = site.source
    new_status_path = host.root_directory / f"run/libvirt/qemu/{DOMAIN_NAME}.xml.new"
    wait_until(lambda: subprocess.run(["mkdir", new_status_path]).returncode == 0)
    create_memory_snapshot(host, "/run/state")
    new_status_path.rmdir()
    write_block(host, "vdb", "later")
    host.run_domain_command("save", "/run/saved")
    with expect_bug("L146", pytest.fail.Exception):
        with pytest.raises(CommandError, match="older than volume vd"):
            host.run_virsh("restore", "/run/state")


def upgrade_hook(host, has_follower=True):
    """The hook of version 0.5.0 gives neither the instance nor its images an id."""
    host.kill_hook_processes()
    (id_path,) = (host.root_directory / "run/remora-libvirt").glob(".snapshot-*")
    id_path.unlink()
    if has_follower:
        host.record_domain()
        host.wait_for_follower_exit()
    else:
        host.change_volume("add-volume", "vdb")


@pytest.mark.parametrize("is_fenced", [False, True])
def test_memory_snapshot_from_before_an_upgrade_is_not_restored(site, is_fenced):
    """The follower records the fenced instance's upgrade, and the release the other's."""
    host = site.source
    host.kill_hook_processes()
    create_memory_snapshot(host, "/run/state")
    upgrade_hook(host, has_follower=is_fenced)
    write_block(host, "vdb", "later")
    for volume in site.volumes if is_fenced else []:
        volume.run("detach", "--force")
    host.run_domain_command("destroy")
    site.wait_for_release(host)
    xml, id_count = re.subn(r" memory_snapshot_id=.\w+.", "",
                            host.run_virsh("save-image-dumpxml", "/run/state"))
    assert id_count > 0
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state", "--xml", "/dev/stdin", stdin=xml)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_save_after_a_takeover_is_restored_on_another_host(site, is_upgraded):
    if is_upgraded:
        upgrade_hook(site.source)
    write_block(site.source, "vdb", "saved")
    site.deployment.reload_host("host0")
    assert read_block(site.source, "vdb") == "saved"
    site.source.run_domain_command("save", "/run/state")
    site.wait_for_release(site.source)
    shutil.copy(site.source.root_directory / "run/state", site.destination.root_directory / "run")
    site.destination.run_virsh("restore", "/run/state")


def save_during_cluster_shutdown(site):
    """Leaves the domain's attachments, and none of the hook's state in /run."""
    write_block(site.source, "vdb", "saved")
    site.deployment.terminate("placement0")
    site.source.run_domain_command("managedsave")
    site.source.kill_hook_processes()
    shutil.rmtree(site.source.root_directory / "run/remora-libvirt")
    site.deployment.start("placement0")
    site.deployment.administrator.wait_for_leader()


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_save_that_etcd_has_not_recorded_is_restored(site, is_upgraded):
    if is_upgraded:
        upgrade_hook(site.source)
    save_during_cluster_shutdown(site)
    with pytest.raises(CommandError, match="for domain vm, which has stopped"):
        site.volumes[0].attach("host0")
    site.source.run_domain_command("start")


def test_save_is_not_restored_after_a_forced_attach_on_its_host_has_written(site):
    save_during_cluster_shutdown(site)
    volume = site.volumes[0]
    handle = connect_nbd(volume.attach("host0", is_forced=True))
    handle.pwrite(b"newer".ljust(4096), 0)
    handle.shutdown()
    volume.run("detach", "--force")
    with pytest.raises(CommandError, match="older than volume vdb"):
        site.source.run_domain_command("start")


def test_domain_that_was_restored_paused_gains_a_volume(site):
    volume = Volume(site.deployment.administrator, "data", 8 * MIB)
    for command in ("suspend", "managedsave", "start"):
        site.source.run_domain_command(command)
    site.source.change_volume("add-volume", "data")
    assert volume.get_status()["owner"] == "host0"


def test_fenced_domain_without_metadata_is_not_restored_over_newer_data(site):
    site.source.run_domain_command("destroy")
    with site.source.block_background_process():
        site.source.run_domain_command("start")
        site.volumes[0].run("detach", "--force")
        site.source.run_domain_command("managedsave")
    connect_nbd(site.volumes[0].attach("host2")).pwrite(b"newer".ljust(4096), 0)
    site.volumes[0].run("detach")
    with pytest.raises(CommandError, match="older than"):
        site.source.run_domain_command("start")


def start_with_restore_override(host):
    with pytest.raises(CommandError, match="managedsave-edit"):
        host.run_domain_command("start")
    xml = add_restore_override(host.run_domain_command("managedsave-dumpxml"))
    host.run_virsh("managedsave-define", DOMAIN_NAME, "/dev/stdin", stdin=xml)
    host.run_domain_command("start")


def test_instance_without_its_own_metadata_migrates_but_needs_the_restore_override(site):
    with site.destination.block_background_process():
        site.source.migrate_to(site.destination, *LIVE_OPTIONS)
        for text in ("migrated", "restored"):
            site.destination.wait_for_agent()
            write_block(site.destination, "vdb", text)
            site.destination.run_domain_command("managedsave")
            start_with_restore_override(site.destination)
        site.destination.migrate_to(site.source, *LIVE_OPTIONS)
    assert site.get_hosts() == {("host0", None)}


def test_saved_domain_is_restored_with_its_exported_volumes(site, tmp_path):
    host, volume = site.source, site.volumes[0]
    write_block(host, "vdb", "saved")
    host.run_domain_command("managedsave")
    volume.run("export", f"{tmp_path}/vdb.qcow2")
    volume.run("restore", f"{tmp_path}/vdb.qcow2 --host host2 --overwrite")
    start_with_restore_override(host)
    host.wait_for_agent()
    assert host.run_command("cat /tmp/block").strip() == read_block(host, "vdb") == "saved"
