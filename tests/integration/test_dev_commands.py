import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError, run_cluster
from tests.support.guest import Guest, create_filled_guest, run_tool
from tests.support.volume import Volume


def get_process_state(pid):
    """Returns the state letter of proc(5), or None for a process that has exited."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


@pytest.mark.cluster(nodes=3)
def test_status_lists_running_processes(cluster):
    processes = cluster.get_processes()
    assert set(processes) == {"etcd", "placement", "host0", "host1", "host2"}
    text = cluster.run_as_text("dev status")
    for name, process in processes.items():
        assert get_process_state(process["pid"]) is not None
        assert Path(process["data_directory"]).is_relative_to(cluster.directory)
        assert process["listen_address"].startswith("127.")
        assert re.search(rf"{name} .* {process['pid']} ", text)


@pytest.mark.cluster(nodes=3)
def test_environment_selects_the_cluster(cluster, monkeypatch):
    monkeypatch.setenv("REMORA_CLUSTER", str(cluster.directory))
    output = run_tool(BUILD_DIRECTORY / "remora", "dev", "status", "--json")
    assert json.loads(output) == cluster.run("dev status")


@pytest.mark.parametrize("name", ["host1", "placement", "etcd"])
def test_pause_resume_kill_and_restart_reach_the_process(cluster, name):
    pid = cluster.get_processes()[name]["pid"]
    cluster.run(f"dev pause {name}")
    assert get_process_state(pid) == "T"
    cluster.run(f"dev resume {name}")
    assert get_process_state(pid) not in ("T", None)
    cluster.kill(name)
    assert get_process_state(pid) is None
    cluster.restart(name)
    assert cluster.get_processes()[name]["pid"] not in (pid, None)
    create_filled_guest(cluster, MIB).check_content()


@pytest.mark.sanitized
def test_down_stops_paused_processes_and_up_restores_the_data(cluster):
    guest = create_filled_guest(cluster)
    pids = [process["pid"] for process in cluster.get_processes().values()]
    cluster.run("dev pause host1 placement")
    cluster.stop()
    assert [pid for pid in pids if get_process_state(pid) is not None] == []
    cluster.start()
    guest.connect(guest.uri)
    guest.check_content()


def test_all_hosts_restart_at_once(cluster):
    guest = create_filled_guest(cluster)
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    with ThreadPoolExecutor(len(hosts)) as executor:
        list(executor.map(cluster.restart, hosts))
    guest.connect(guest.uri)
    guest.check_content()


def test_wipe_deletes_only_a_stopped_host(cluster):
    with pytest.raises(CommandError, match="host1 .* is running"):
        cluster.run("dev wipe host1")
    assert list(cluster.get_data_directory("host1").iterdir()) != []
    cluster.kill("host1")
    cluster.run("dev wipe host1")
    assert list(cluster.get_data_directory("host1").iterdir()) == []


@pytest.mark.cluster(nodes=3)
def test_two_clusters_are_independent(cluster):
    guest = create_filled_guest(cluster)
    with run_cluster("--nodes 3") as other_cluster:
        other_guest = Guest(Volume(other_cluster, guest.volume.name, MIB))
        other_guest.check_content()
        other_guest.fill()
    guest.check_content()


def test_runs_without_root():
    with run_cluster("--nodes 4", "nobody" if os.geteuid() == 0 else None) as cluster:
        for process in cluster.get_processes().values():
            assert re.search(r"^Uid:\t[1-9]", Path(f"/proc/{process['pid']}/status").read_text(),
                             re.MULTILINE)
        guest = create_filled_guest(cluster)
        guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
        guest.volume.wait_until_converged()
        guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="2GiB")
def test_up_sets_the_capacity(cluster):
    for host in cluster.run("host list")["hosts"]:
        assert 1024 * MIB < host["capacity_bytes"] <= 2048 * MIB


@pytest.mark.cluster(nodes=3)
def test_rejects_bad_process_commands(cluster):
    processes = cluster.get_processes()
    for verb in ("kill", "pause", "resume", "restart", "wipe"):
        with pytest.raises(CommandError, match="unknown host.*host9"):
            cluster.run(f"dev {verb} host9")
    with pytest.raises(CommandError, match="is running"):
        cluster.run("dev up --nodes 3")
    assert cluster.get_processes() == processes


@pytest.mark.parametrize("options, cause", [
    ("--nodes 2", "at least 3 hosts"),
    ("--nodes 0", "at least 3 hosts"),
    ("--nodes three", "three"),
    ("--nodes 3 --capacity 1KiB", "capacity"),
    ("--nodes 3 --capacity large", "invalid size 'large'"),
])
def test_up_rejects_bad_options(tmp_path, options, cause):
    with pytest.raises(CommandError, match=cause):
        Cluster(tmp_path).run(f"dev up {options}")
    assert list(tmp_path.iterdir()) == []


def test_refuses_a_directory_that_is_not_a_cluster(tmp_path):
    (tmp_path / "notes").write_text("text")
    for command in ("dev up --nodes 3", "dev down", "dev status", "volume show db"):
        with pytest.raises(CommandError, match=re.escape(str(tmp_path))):
            Cluster(tmp_path).run(command)
    assert [path.name for path in tmp_path.iterdir()] == ["notes"]


def test_command_says_how_to_start_a_stopped_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.run("dev init --nodes 3")
    with pytest.raises(CommandError, match="(?s)cannot reach the placement service:.*"
                       "Connection refused.*`remora dev up`") as error:
        cluster.run("status")
    assert "call to" not in str(error.value)


def test_every_command_has_help():
    verbs_by_group = {
        "dev": "up down status kill pause resume restart wipe",
        "volume": "create attach detach prepare-migration migrate abort-migration delete show "
                  "verify",
        "host": "drain undrain list",
    }
    program = BUILD_DIRECTORY / "remora"
    for group, verbs in verbs_by_group.items():
        assert group in run_tool(program, "--help")
        for verb in verbs.split():
            assert verb in run_tool(program, group, "--help")
            assert f"{group} {verb}" in run_tool(program, group, verb, "--help")


def test_capacity_above_the_free_space_is_refused_before_it_is_written(tmp_path):
    with pytest.raises(CommandError, match="500TiB exceeds 97% of"):
        Cluster(tmp_path / "cluster").run("dev up --nodes 3 --preallocate --capacity 500TiB")
    assert not list(tmp_path.glob("cluster/data/host*/log"))
