"""remora-activate on a cluster of the last release, which leaves no proof of a clean shutdown."""

import os
import shutil
import subprocess

import pytest

from tests.integration.test_partial_recovery import list_member_hosts
from tests.support.cluster import BUILD_DIRECTORY, MIB, REPOSITORY_DIRECTORY, run_cluster
from tests.support.guest import create_filled_guest
from tests.support.previous_release import get_previous_program, install_current_program


@pytest.fixture
def cluster():
    with run_cluster("--nodes 5 --replacement-delay 600",
                     program=get_previous_program()) as previous_cluster:
        yield previous_cluster


@pytest.fixture
def run_activation(cluster, tmp_path):
    """Stages the current `remora` below `tmp_path`. The result runs remora-activate there."""
    program_directory = tmp_path / "usr/bin"
    program_directory.mkdir(parents=True)
    (program_directory / "remora").symlink_to(get_previous_program())
    shutil.copy(BUILD_DIRECTORY / "remora", program_directory / "remora.staged")
    (tmp_path / "dpkg").mkdir()
    environment = os.environ | {"DPKG_ROOT": str(tmp_path), "DPKG_ADMINDIR": f"{tmp_path}/dpkg",
                                "REMORA_CLUSTER": str(cluster.directory)}
    subprocess.run(["dpkg-divert", "--package", "remora-staged", "--no-rename", "--divert",
                    "/usr/bin/remora.staged", "/usr/bin/remora"], env=environment, check=True)
    return lambda *options: subprocess.run(
        ["sh", REPOSITORY_DIRECTORY / "packaging/remora-activate.sh", *options],
        env=environment, capture_output=True, text=True)


def switch_daemons(cluster, down_host):
    hosts = sorted(set(cluster.get_host_names()) - {down_host})
    install_current_program(cluster)
    cluster.run("dev restart placement " + " ".join(hosts))


@pytest.mark.parametrize("role", ["full", "spare"])
def test_upgrade_works_just_after_a_member_has_failed(cluster, run_activation, role):
    guest = create_filled_guest(cluster, MIB)
    down_host = max(list_member_hosts(guest.volume, role))
    cluster.kill(down_host)
    result = run_activation()
    assert result.returncode == 0, result
    switch_daemons(cluster, down_host)
    guest.check_content()
    guest.write()
    cluster.restart(down_host)
    guest.volume.wait_until_converged()


def test_detached_volume_is_attached_after_an_upgrade_without_a_member(cluster, run_activation):
    guest = create_filled_guest(cluster, MIB)
    down_host = guest.volume.get_remote_hosts()[0]
    guest.volume.run("detach")
    cluster.kill(down_host)
    assert run_activation().returncode == 0
    switch_daemons(cluster, down_host)
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


def test_activation_is_refused_until_a_dead_owner_is_fenced(cluster, run_activation, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    assert run_activation("--check").returncode == 0
    cluster.kill("host0")
    result = run_activation()
    assert result.returncode == 1 and "run 'remora host fence'" in result.stderr
    assert (tmp_path / "usr/bin/remora").samefile(get_previous_program())
    cluster.run("host fence host0")
    assert run_activation().returncode == 0
    assert not (tmp_path / "usr/bin/remora").samefile(get_previous_program())
    switch_daemons(cluster, "host0")
    guest.connect(guest.volume.attach("host1"))
    guest.check_content()


def test_activation_is_not_refused_once_another_machine_has_switched(cluster, run_activation):
    create_filled_guest(cluster, MIB)
    install_current_program(cluster)
    cluster.restart("host0")
    assert run_activation().returncode == 0
