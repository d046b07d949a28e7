"""A rolling upgrade within one wire format. See "Upgrade test" in CONTRIBUTING.md."""

import pytest

from tests.integration.conftest import format_cluster_options
from tests.integration.test_clones import attach_clone, create_image, modify_content
from tests.integration.test_snapshots import check_snapshots
from tests.integration.test_upgrade import HOSTS, run_checked_loads
from tests.support.cluster import MIB, CommandError, run_cluster
from tests.support.previous_release import get_previous_program, install_current_program
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(request):
    program = get_previous_program("REMORA_COMPATIBLE_PROGRAM")
    with run_cluster(format_cluster_options(request), program=program) as previous_cluster:
        yield previous_cluster
        previous_cluster.print_log_tails()


def upgrade_process(cluster, name):
    program = cluster.directory.parent / "remorad"
    assert not program.samefile(f"/proc/{cluster.get_processes()[name]['pid']}/exe")
    cluster.restart(name)
    assert program.samefile(f"/proc/{cluster.get_processes()[name]['pid']}/exe")
    cluster.wait_for_leader()
    wait_until(lambda: cluster.run("status"), lambda status: status["health"] == "ok", "health ok")


def assert_protected(cluster, volume_name, snapshot_name):
    for command in (f"snapshot delete {volume_name}@{snapshot_name}",
                    f"volume delete {volume_name} --force"):
        with pytest.raises(CommandError, match="has clones"):
            cluster.run(command)


def test_clones_and_snapshots_survive_a_rolling_upgrade(cluster, tmp_path):
    snapshots = {"image@v1": create_image(cluster)}
    guest = attach_clone(cluster, "image@v1", snapshots["image@v1"], "clone")

    def take_snapshot(name):
        modify_content(guest, len(snapshots) * MIB)
        cluster.run(f"snapshot create clone@{name}")
        snapshots[f"clone@{name}"] = bytes(guest.expected)

    take_snapshot("old")
    nested_guest = attach_clone(cluster, "clone@old", snapshots["clone@old"], "nested", "host2")
    with run_checked_loads(cluster, tmp_path):
        cluster.run("snapshot create vm0@old vm1@old vm2@old vm3@old")
        install_current_program(cluster)
        for index, name in enumerate(["placement", *HOSTS]):
            upgrade_process(cluster, name)
            take_snapshot(f"after-{name}")
            nested_guest.write(index * MIB + 512)
            nested_guest.check_content()
            guest.check_content()
            cluster.run(f"volume clone clone@after-{name} after-{name}")
    assert_protected(cluster, "image", "v1")
    guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    guest.check_content()
    guest.volume.wait_until_converged()
    guest.volume.run("detach")
    for name in snapshots:
        assert_protected(cluster, *name.split("@"))
    check_snapshots(cluster, snapshots)
    nested_guest.check_content()
