"""`remora host patch` on real daemons."""

import json
import os
import select
import signal
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, CommandError
from tests.support.waiting import TIMEOUT_S, wait_until

# The start of a hook. The rest runs only for `patch`.
MIGRATE_SCRIPT = """if [ $1 = migrate ]; then
  shift 2
  for move; do remora volume migrate ${move%=*} --to ${move#*=} || exit; done
  exit
fi
"""


def create_hook(cluster, hook_script):
    """The hook also appends its arguments to the file that list_patched_hosts() reads."""
    path = cluster.directory / "hook.sh"
    path.write_text(f'remora() {{ {BUILD_DIRECTORY}/remora "$@" --cluster {cluster.directory}; }}\n'
                    f'echo "$@" >> {cluster.directory}/hook-calls\n{hook_script}\n')
    return f"sh {path}"


def run_cycle(cluster, arguments, hook_script="true"):
    return cluster.run(f"host patch {arguments} --hook '{create_hook(cluster, hook_script)}'")


def start_cycle(cluster, arguments, hook_script, **options):
    return subprocess.Popen(
        [BUILD_DIRECTORY / "remora", "host", "patch", *arguments.split(), "--hook",
         create_hook(cluster, hook_script), "--cluster", cluster.directory], **options)


def list_patched_hosts(cluster):
    path = cluster.directory / "hook-calls"
    calls = path.read_text().splitlines() if path.exists() else []
    return [call.split()[1] for call in calls if call.startswith("patch")]


@pytest.mark.parametrize("method", ["drain", "plan"])
def test_every_host_is_patched_under_verified_load(cluster, method):
    initial_processes = cluster.get_processes()
    arguments = (
        f"maintenance --method {method} --size 16MiB --neighbour-size 4MiB --write-rate 1000 "
        "--read-rate 200 --neighbour-rate 50 --warm-up 0 --duration 0.1 --reboot-time 0.2 "
        f"--memory-copy-time 0.05 --polling off --json --quiet --cluster {cluster.directory}")
    result = subprocess.run([BUILD_DIRECTORY / "remora-bench", *arguments.split()], text=True,
                            capture_output=True)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["result"]["host_count"] == 5
    assert report["result"]["move_count"] >= report["result"]["volume_count"] == 10
    assert report["read_back_bytes"] == (16 + 9 * 4) * 2**20
    for host in cluster.run("host list")["hosts"]:
        name = host["name"]
        assert cluster.get_processes()[name]["pid"] != initial_processes[name]["pid"]
        assert host["is_up"] and not host["is_draining"] and host["maintenance"] is None


def test_failed_hook_stops_the_cycle_and_resumption_repeats_only_that_host(cluster):
    with pytest.raises(CommandError, match=r"(?s)no kernel.*host2 failed: .*has 2 hosts left"):
        run_cycle(cluster, "host1 host2 host3 --batch-size 1", "echo no kernel; test $2 != host2")
    assert [host["maintenance"] for host in cluster.run("host list")["hosts"]] == [
        None, None, "granted", None, None]
    with pytest.raises(CommandError, match="an earlier cycle is unfinished"):
        run_cycle(cluster, "--all")
    assert [batch["hosts"] for batch in run_cycle(cluster, "--resume --dry-run")["batches"]] == [
        ["host2"], ["host3"]]
    assert run_cycle(cluster, "--resume")["host_count"] == 3
    assert list_patched_hosts(cluster) == ["host1", "host2", "host2", "host3"]
    assert cluster.get_host("host2")["maintenance"] is None


def test_resumption_can_skip_the_failed_host_of_a_batch(cluster):
    with pytest.raises(CommandError, match="host2 failed"):
        run_cycle(cluster, "host1 host2 host3 --batch-size 2",
                  f"until grep -q host1 {cluster.directory}/hook-calls; do sleep 0.1; done\n"
                  "test $2 != host2")
    assert run_cycle(cluster, "--resume --skip host2")["host_count"] == 2
    assert sorted(list_patched_hosts(cluster)) == ["host1", "host2", "host3"]
    assert cluster.get_host("host2")["maintenance"] == "granted"


def test_dry_run_and_bad_input_patch_nothing(cluster):
    assert len(run_cycle(cluster, "--all --dry-run")["batches"]) == 5
    for arguments, message in [("", "at least one HOST, --all or --resume"),
                               ("host1 host9", "unknown host 'host9'"),
                               ("host1 --all", "excludes"), ("--resume --drain", "excludes"),
                               ("--resume", "no cycle to resume"),
                               (f"--resume --state {cluster.directory}/hook.sh", "is malformed")]:
        with pytest.raises(CommandError, match=message):
            run_cycle(cluster, arguments)
    with pytest.raises(CommandError, match="expected --hook"):
        cluster.run("host patch --all")
    assert list_patched_hosts(cluster) == [] and cluster.run("status")["hosts"] == []


def test_hook_must_be_a_single_command(cluster):
    hook = create_hook(cluster, "true")
    for command in (f"true && {hook}", f"{hook} | cat", f"{hook};", f"{hook} &", f"{hook} # patch",
                    f"true\n{hook}", f'"{hook}', f"{hook} >", f"{hook} 2>", f"{hook} <",
                    f"{hook} >&", f"{hook} \\", f"{hook} \\>|cat"):
        with pytest.raises(CommandError, match="--hook must be a single command"):
            cluster.run(f"host patch host1 --hook '{command}'")
    assert list_patched_hosts(cluster) == []
    cluster.run(f"""host patch host1 --hook 'env "A=;|&" {hook} >/dev/null 2>&1'""")
    assert list_patched_hosts(cluster) == ["host1"]


def test_hook_may_force_a_redirection(cluster, tmp_path):
    hook = create_hook(cluster, "echo $1; echo $2 >&2")
    cluster.run(f"host patch host1 --hook '{hook} >|{tmp_path}/$2.log'")
    assert (tmp_path / "host1.log").read_text() == "patch\nhost1\n"


def test_hook_that_expands_to_no_command_fails(cluster, tmp_path, monkeypatch):
    (tmp_path / "patch").symlink_to("/bin/true")
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with pytest.raises(CommandError, match="status 127"):
        cluster.run("host patch host1 --hook '$UNSET_VARIABLE'")


def test_state_file_may_be_in_the_working_directory(cluster, tmp_path):
    with start_cycle(cluster, "host1 --state cycle.json", "test -s cycle.json",
                     cwd=tmp_path) as cycle:
        assert cycle.wait() == 0


def test_second_orchestrator_is_refused(cluster):
    assert run_cycle(cluster, "host1", "remora host patch --resume --hook true 2>&1 | "
                     "grep -q 'another .* is using'")["host_count"] == 1


def test_cycle_ends_only_its_own_drains(cluster):
    cluster.run("host drain host1")
    with pytest.raises(CommandError, match="host2 failed"):
        run_cycle(cluster, "host1 host2 --drain --batch-size 1", "test $2 != host2")
    run_cycle(cluster, "--resume")
    assert cluster.get_host("host1")["is_draining"]
    assert not cluster.get_host("host2")["is_draining"]


def test_cycle_keeps_a_retirement(cluster):
    cluster.run("host remove host1 --keep-credentials")
    cluster.run("dev restart host1")
    wait_until(lambda: len(cluster.run("host list")["hosts"]) == 5)
    run_cycle(cluster, "host1 --drain")
    assert cluster.get_host("host1")["is_retiring"]


def test_resumption_after_a_crash_moves_the_vms_back(cluster):
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    migrate = "test $1 = patch || { remora volume migrate db --to ${3#*=}; exit; }"
    result = subprocess.run([BUILD_DIRECTORY / "remora", "host", "patch", "host1", "--hook",
                             create_hook(cluster, f"{migrate}; kill -9 $PPID"),
                             "--cluster", cluster.directory])
    assert result.returncode == -9
    assert cluster.get_host("host1")["attached_volumes"] == []
    run_cycle(cluster, "--resume", migrate)
    # The destination updates the record after the switchover.
    wait_until(lambda: cluster.get_host("host1")["attached_volumes"] == ["db"])
    assert not (cluster.directory / "patch-state.json").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_command_of_a_hook_outlives_the_cycle(cluster, signal_number):
    """timeout(1) moves its command to another process group."""
    pid_path = cluster.directory / "pid"
    cycle = start_cycle(
        cluster, "host1", f"timeout 300 sh -c 'echo $$ > {pid_path}; exec sleep 300'; true",
        start_new_session=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    pid = int(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
    with open(os.pidfd_open(pid), "rb") as pidfd:
        os.killpg(cycle.pid, signal_number)
        assert cycle.wait() == -signal_number
        assert select.select([pidfd], [], [], TIMEOUT_S)[0]


@pytest.mark.parametrize("options", ["", "--drain"])
def test_vm_that_starts_after_the_plan_is_migrated(cluster, options):
    for name in ("db", "late"):
        cluster.run(f"volume create {name} --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    run_cycle(cluster, f"host1 {options} --timeout 60",
              f"mkdir {cluster.directory}/attached && remora volume attach late --host host1\n"
              + MIGRATE_SCRIPT)
    assert list_patched_hosts(cluster) == ["host1"]
    expected_volumes = [] if options else ["db", "late"]
    wait_until(lambda: cluster.get_host("host1")["attached_volumes"] == expected_volumes)


@pytest.mark.cluster(nodes=6)
def test_resumption_starts_with_the_host_that_has_a_grant(cluster):
    """A volume that is created after the plan makes the batch's hosts block each other."""
    cluster.run("host drain host2")  # The other five take all members, so host2 gets no spare.
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("host undrain host2")
    with pytest.raises(CommandError, match="has 2 hosts left"):
        run_cycle(cluster, "host1 host2 --batch-size 2",
                  f"until grep -q host2 {cluster.directory}/hook-calls; do sleep 0.1; done; false")
    cluster.run("host maintenance host1 --end")
    cluster.run("host maintenance host2 --end")
    for host in ("host0", "host5"):
        cluster.run(f"host drain {host} --wait")
    cluster.run("volume create shared --size 4MiB --host host1")
    state_path = cluster.directory / "patch-state.json"
    state = state_path.read_text()
    with pytest.raises(CommandError, match="host2 failed"):
        run_cycle(cluster, "--resume --skip host1", "false")
    state_path.write_text(state)
    assert cluster.get_host("host2")["maintenance"] == "granted"
    assert run_cycle(cluster, "--resume --timeout 60")["host_count"] == 2


def test_second_cycle_waits_for_the_host_of_another(cluster):
    with pytest.raises(CommandError, match="host1 failed"):
        run_cycle(cluster, "host1", "false")
    other_state = f"--state {cluster.directory}/other.json"
    with pytest.raises(CommandError, match="another patch cycle holds it"):
        run_cycle(cluster, f"host1 {other_state} --timeout 1")
    assert cluster.get_host("host1")["maintenance"] == "granted"
    run_cycle(cluster, "--resume")
    run_cycle(cluster, f"--resume {other_state}")
    assert cluster.get_host("host1")["maintenance"] is None


def test_second_cycle_waits_until_the_vms_of_another_have_returned(cluster):
    """The second cycle starts inside the first one's return migration."""
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    other_state = f"--state {cluster.directory}/other.json"
    output_path = cluster.directory / "other-output"
    run_cycle(cluster, "host1",
              f'[ "$3" = db=host1 ] && remora host patch host1 --hook false {other_state} '
              f"--timeout 1 > {output_path} 2>&1\n" + MIGRATE_SCRIPT)
    assert "another patch cycle holds it" in output_path.read_text()
    wait_until(lambda: cluster.get_host("host1")["attached_volumes"] == ["db"])
    assert run_cycle(cluster, f"--resume {other_state}", MIGRATE_SCRIPT)["host_count"] == 1


@pytest.mark.parametrize("is_return", [False, True])
def test_cycle_continues_if_a_destination_enters_maintenance(cluster, is_return):
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    # This guest keeps the destination's request from becoming a grant, which would block host1.
    cluster.run("volume create other --size 4MiB")
    run_cycle(cluster, "host1", f"""
        if [ $1 = migrate ] && [ $3 {"=" if is_return else "!="} db=host1 ] &&
            mkdir {cluster.directory}/requested; then
          remora volume attach other --host ${{3#*=}}
          remora host maintenance ${{3#*=}} --timeout 1
        fi
        {MIGRATE_SCRIPT}""")
    assert list_patched_hosts(cluster) == ["host1"]
    assert [host["attached_volumes"] for host in cluster.run("host list")["hosts"]
            if host["maintenance"]] == [["other"]]


def test_cycle_keeps_the_grant_and_the_drain_of_an_operator(cluster):
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    run_cycle(cluster, "host2 --drain", "remora host drain host2")
    assert cluster.get_host("host2")["is_draining"]
    run_cycle(cluster, "host1", MIGRATE_SCRIPT + "remora host maintenance host1")
    host = cluster.get_host("host1")
    assert (host["maintenance"], host["attached_volumes"]) == ("granted", [])


def test_resumes_a_cycle_of_the_previous_release(cluster):
    cluster.run("host maintenance host1")
    (cluster.directory / "patch-state.json").write_text(json.dumps({
        "drains_hosts": False, "max_batch_size": 0, "max_volumes_per_host": 0, "pending_hosts": [],
        "started_hosts": ["host1"], "rebooted_hosts": [], "finished_host_count": 0,
        "drained_hosts": [], "return_hosts": {}, "batch_count": 0, "move_count": 0}))
    assert run_cycle(cluster, "--resume")["host_count"] == 1
    assert cluster.get_host("host1")["maintenance"] is None
