"""Real guests that were started or saved under the previous release."""

import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.qemu import test_libvirt
from tests.qemu.demo import HOST_COUNT, run_demo
from tests.qemu.disks import read_block, write_block
from tests.qemu.test_libvirt import LIVE_OPTIONS
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import (BUILD_DIRECTORY, REPOSITORY_DIRECTORY, CommandError,
                                   install_program, run_cluster)
from tests.support.deployment import Deployment
from tests.support.guest import connect_nbd
from tests.support.previous_release import get_previous_program, install_current_program

frontend, error_policy, site = test_libvirt.frontend, test_libvirt.error_policy, test_libvirt.site
needs_libvirt = test_libvirt.pytestmark


@pytest.fixture
def package_root(monkeypatch):
    """Its usr/lib has the programs of `site`, which are at first those of the previous release."""
    with tempfile.TemporaryDirectory(prefix="remora-test-") as directory:
        root = Path(directory)
        root.chmod(0o755)
        for name in ("usr/bin", "usr/lib"):
            (root / name).mkdir(parents=True)
        for name in ("etc", "run"):
            (root / name).symlink_to(f"/{name}")  # Private in the namespace of each libvirt host.
        program = install_program(get_previous_program(), root / "usr/lib")
        monkeypatch.setattr(Deployment, "program", program)
        monkeypatch.setattr("tests.qemu.libvirt.BUILD_DIRECTORY", program.parent)
        yield root


def run_activation_script(site, host, package_root):
    """Runs remora-activate in the namespaces of `host`, with its virsh and its pid directory."""
    directory = site.deployment.directory / host.name / "libvirt"
    scripts = {
        "virsh": f'[ "$1" != --connect ] || shift\nexec {directory}/bin/virsh "$@"',
        "usr/bin/remora": (
            f'[ "$1" != libvirt-hook ] || set -- "$@" --pid-directory {directory}/state\n'
            f'exec {package_root}/usr/lib/remora "$@"')}
    for path, script in scripts.items():
        (package_root / path).write_text(f"#!/bin/sh\n{script}\n")
        (package_root / path).chmod(0o755)
    namespaces = host.root_directory.with_name("ns")
    result = subprocess.run(
        ["nsenter", f"--pid={namespaces}/pid_for_children", f"--mount={namespaces}/mnt", "sh",
         REPOSITORY_DIRECTORY / "packaging/remora-activate.sh"], capture_output=True, text=True,
        env={"DPKG_ROOT": package_root, "PATH": f"{package_root}:/usr/bin"})
    assert result.returncode == 0 and "domain" not in result.stderr, result


def upgrade_site(site, package_root):
    install_program(BUILD_DIRECTORY / "remora", package_root / "usr/lib")
    site.deployment.restart("placement0")
    for name in ("host0", "host1", "host2"):
        site.deployment.reload_host(name)
    for host in (site.source, site.destination):
        run_activation_script(site, host, package_root)


@needs_libvirt
def test_running_domain_continues_and_migrates(package_root, site):
    load = WriteLoad(site.source)
    load.wait_for_round(site.source)
    upgrade_site(site, package_root)
    load.wait_for_round(site.source)
    for source, destination in [(site.source, site.destination), (site.destination, site.source)]:
        source.migrate_to(destination, *LIVE_OPTIONS)
        assert site.get_hosts() == {(destination.name, None)}
        destination.wait_for_agent()
        load.wait_for_round(destination)
    round_count = load.stop(site.source)
    site.source.run_domain_command("destroy")
    assert site.get_hosts() == {(None, None)}
    site.boot(site.destination)
    verify_file_system(site.destination, round_count)


@needs_libvirt
def test_saved_domain_is_restored(package_root, site):
    write_block(site.source, "vdb", "saved")
    site.source.run_domain_command("managedsave")
    upgrade_site(site, package_root)
    site.source.run_domain_command("start")
    assert "restored" in site.source.run_domain_command("domstate", "--reason")
    site.source.wait_for_agent()
    assert read_block(site.source, "vdb") == "saved"
    write_block(site.source, "vdb", "restored")


@needs_libvirt
@pytest.mark.parametrize("frontend", ["nbd"])
def test_saved_domain_is_not_restored_over_a_write_of_the_previous_release(package_root, site):
    site.source.run_domain_command("managedsave")
    connect_nbd(site.volumes[0].attach("host2")).pwrite(b"newer".ljust(4096), 0)
    site.volumes[0].run("detach")
    upgrade_site(site, package_root)
    with pytest.raises(CommandError, match="older than"):
        site.source.run_domain_command("start")


def test_demo_runs_on_an_upgraded_cluster(frontend):
    with run_cluster(f"--nodes {HOST_COUNT}", program=get_previous_program()) as cluster:
        install_current_program(cluster)
        cluster.run("dev restart placement " + " ".join(cluster.get_host_names()))
        cluster.wait_for_leader()
        run_demo(cluster, frontend, migration_count=2)
