"""A domain stops under the hook of 0.4.1, after the daemons have been upgraded."""

import subprocess

import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import Domain, get_hosts
from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError, install_program
from tests.support.deployment import Deployment, create_deployment, start_cluster
from tests.support.previous_release import get_previous_program
from tests.support.volume import Volume


@pytest.mark.parametrize("is_migrating", [False, True])
def test_release_of_the_previous_hook_is_resumed(monkeypatch, tmp_path, is_migrating):
    program = install_program(get_previous_program(), tmp_path)
    monkeypatch.setattr(Deployment, "program", program)
    monkeypatch.setattr(test_libvirt_hook, "BUILD_DIRECTORY", get_previous_program().parent)
    with create_deployment() as deployment:
        start_cluster(deployment)
        volumes = [Volume(deployment.administrator, name, 4 * MIB) for name in ("data", "log")]
        domain = Domain(deployment, "host0").start()
        domain.write_all()
        destination = Domain(deployment, "host1").receive_migration() if is_migrating else None
        install_program(BUILD_DIRECTORY / "remora", tmp_path)
        deployment.restart("placement0")
        for host in ("host0", "host1", "host2"):
            deployment.reload_host(host)
        with pytest.raises(CommandError):
            domain.stop()
        subprocess.run(
            [program, "libvirt-hook", "resume-releases", "--link-directory", domain.link_directory,
             "--cluster", deployment.get_machine("host0").directory],
            input="data\nlog\nabsent\n", text=True, check=True)
        domain.wait_for_release()
        assert get_hosts(volumes) == {("host1" if is_migrating else None, None)}
        if destination:
            destination.write_all()
