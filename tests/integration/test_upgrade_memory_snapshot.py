"""A memory snapshot of the previous release, in a cluster that is partly upgraded."""

import os

import pytest

from tests.integration import test_libvirt_hook_instances as instances
from tests.support.cluster import BUILD_DIRECTORY, CommandError, install_program
from tests.support.deployment import Deployment, create_deployment, start_cluster
from tests.support.previous_release import get_previous_program

volumes, pid_directory, source = instances.volumes, instances.pid_directory, instances.source
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")


@pytest.fixture
def deployment(monkeypatch, tmp_path):
    """Only the placement service and host0 run this version."""
    program = install_program(get_previous_program("REMORA_COMPATIBLE_PROGRAM"), tmp_path)
    monkeypatch.setattr(Deployment, "program", program)
    with create_deployment() as new_deployment:
        start_cluster(new_deployment)
        install_program(BUILD_DIRECTORY / "remora", tmp_path)
        new_deployment.restart("placement0")
        new_deployment.reload_host("host0")
        yield new_deployment


def test_old_memory_snapshot_is_refused_after_a_takeover_by_the_previous_version(volumes, source):
    metadata = instances.create_old_memory_snapshot(source)
    instances.activate_hook(source)
    source.write_all()
    for volume in volumes:
        volume.attach("host1", is_forced=True)
        volume.run("detach")
    with pytest.raises(CommandError, match="older than volume"):
        source.run_restore_hook(metadata)
