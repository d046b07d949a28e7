"""`remora snapshot send` and `receive`."""

import json
import os
import re
import select
import shutil
import signal
import socket
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.integration.test_backup import start_command
from tests.integration.test_events import list_events, wait_for_events
from tests.integration.test_overcommit import wait_for_live_bytes
from tests.integration.test_snapshots import check_snapshots, create_history
from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError, run_cluster
from tests.support.etcd import wait_until_unowned
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "snapshot-streams.md"
MINIO_DIRECTORY = Path(__file__).parents[2] / "build" / "minio" / "bin"


def make_command(cluster, arguments):
    return [BUILD_DIRECTORY / "remora", "snapshot", *arguments.split(),
            "--cluster", cluster.directory]


def run_stream_command(cluster, arguments, stream=b""):
    result = subprocess.run(make_command(cluster, arguments), input=stream, capture_output=True,
                            timeout=TIMEOUT_S)
    assert result.returncode >= 0, result.stderr
    if result.returncode != 0:
        raise CommandError(result.stderr.decode())
    return result.stdout


def send_snapshot(cluster, arguments):
    return run_stream_command(cluster, f"send {arguments}")


def receive_snapshot(cluster, stream, name="copy"):
    run_stream_command(cluster, f"receive {name} --host host1", stream)


def read_volume(cluster, name):
    handle = connect_nbd(cluster.run(f"volume attach {name} --host host2")["nbd_uri"])
    content = handle.pread(handle.get_size(), 0)
    cluster.run(f"volume detach {name}")
    return content


def compute_crc32c(data, checksum):
    checksum ^= 0xffffffff
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82f63b78 * (checksum & 1))
    return checksum ^ 0xffffffff


def decode_frames(stream):
    """Follows docs/snapshot-streams.md. Yields kind, first block, block count and payload."""
    assert struct.unpack_from("<8sQ", stream) == (b"RMRASNAP", 1)
    offset, checksum = 16, 0
    while offset < len(stream):
        kind, payload_bytes, first_block, block_count = struct.unpack_from("<IIQQ", stream, offset)
        end_offset = offset + 24 + payload_bytes
        checksum = compute_crc32c(stream[offset:end_offset], checksum)
        assert struct.unpack_from("<I", stream, end_offset) == (checksum,)
        yield kind, first_block, block_count, stream[offset + 24:end_offset]
        offset = end_offset + 4


def test_incremental_has_the_documented_format_and_only_the_changes(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("snapshot create db@s0")
    guest.write(5 * BLOCK_BYTES)
    guest.trim(MIB, 2 * MIB)
    cluster.run("snapshot create db@s1")
    expected_block = bytes(guest.expected[5 * BLOCK_BYTES:6 * BLOCK_BYTES])
    guest.fill()
    header, *frames = decode_frames(send_snapshot(cluster, "db@s1 --since s0"))
    assert header[:3] == (1, 0, 1) and header[3][24:] == b"s1"
    assert struct.unpack_from("<Q", header[3]) == (8 * MIB,)
    assert frames == [(2, 5, 1, expected_block), (3, 256, 512, b""), (4, 0, 0, b"")]


def test_another_cluster_receives_each_snapshot_and_sends_one_back(cluster):
    guest, contents = create_history(cluster)
    guest.volume.run("resize", f"--size {9 * MIB + 512}")
    guest.expected += bytes(MIB + 512)
    guest.connect(guest.uri)
    guest.write(9 * MIB, 512)
    cluster.run("snapshot create db@s3")
    contents["db@s3"] = bytes(guest.expected)
    guest.volume.run("detach")
    with run_cluster("--nodes 3") as other:
        for arguments in ("db@s0", "db@s1 --since s0", "db@s2 --since s1", "db@s3 --since s2"):
            receive_snapshot(other, send_snapshot(cluster, arguments), "db")
        check_snapshots(other, contents)
        connect_nbd(other.run("volume attach db --host host0")["nbd_uri"]).pwrite(b"x" * 512, 0)
        other.run("snapshot create db@s4")
        receive_snapshot(cluster, send_snapshot(other, "db@s4 --since s3"), "db")
    is_equal = read_volume(cluster, "db") == b"x" * 512 + contents["db@s3"][512:]
    assert is_equal


def test_damaged_stream_is_refused_and_the_command_can_be_repeated(cluster):
    _, contents = create_history(cluster)
    for name, arguments in (("s0", "db@s0"), ("s1", "db@s1 --since s0")):
        stream = send_snapshot(cluster, arguments)
        corrupt_stream = bytearray(stream)
        corrupt_stream[len(stream) * 3 // 4] ^= 1
        for damaged, message in ((b"", "truncated"), (bytes(100), "not a stream"),
                                 (stream[:-28], "truncated"), (corrupt_stream, "corrupt"),
                                 (stream + stream, "data follows")):
            with pytest.raises(CommandError, match=message):
                receive_snapshot(cluster, damaged)
            if name == "s0":
                assert len(cluster.run("volume list")["volumes"]) == 1
            else:
                is_unchanged = read_volume(cluster, "copy") == contents["db@s0"]
                assert is_unchanged, message
        receive_snapshot(cluster, stream)
    check_snapshots(cluster, {"copy@s0": contents["db@s0"], "copy@s1": contents["db@s1"]})


@pytest.mark.cluster(nodes=3)
def test_closed_standard_stream_is_an_error(cluster):
    create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s0")
    for arguments, redirection in (("receive copy --host host1", "<&-"), ("send db@s0", ">&-")):
        result = subprocess.run(
            ["sh", "-c", f'exec "$@" {redirection}', "sh", *make_command(cluster, arguments)],
            capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and "Bad file descriptor" in result.stderr, result


def assert_refused_after_header(cluster, stream, message, name="copy"):
    """A receiver that reads the first data frame reports a truncated stream instead."""
    with pytest.raises(CommandError, match=message):
        receive_snapshot(cluster, stream[:BLOCK_BYTES], name)


@pytest.mark.cluster(nodes=3, capacity="250MiB", max_overcommit=1)
def test_receive_beyond_the_maximum_overcommit_is_refused_before_the_copy(cluster):
    """The cluster holds 200 MiB, of which db and its snapshots reserve 25 MiB."""
    guest = create_filled_guest(cluster, 8 * MIB)
    contents, streams = {}, []
    for name, options in (("s0", ""), ("s1", "--since s0")):
        guest.write(0, MIB)
        cluster.run(f"snapshot create db@{name}")
        contents[f"copy@{name}"] = bytes(guest.expected)
        streams.append(send_snapshot(cluster, f"db@{name} {options}"))
    guest.write(0, MIB)
    guest.volume.run("resize", "--size 9MiB")
    cluster.run("snapshot create db@s2")
    larger_stream = send_snapshot(cluster, "db@s2 --since s0")
    cluster.run("snapshot delete db@s2")

    cluster.run("volume create filler --size 163MiB")
    assert_refused_after_header(cluster, streams[0], "max_overcommit=1")
    assert len(cluster.run("volume list")["volumes"]) == 2
    cluster.run("volume delete filler")
    receive_snapshot(cluster, streams[0])
    # The second size admits a snapshot of 8 MiB, but not one of the grown volume.
    for filler_size, stream in (("155MiB", streams[1]), ("151MiB", larger_stream)):
        cluster.run(f"volume create filler --size {filler_size}")
        assert_refused_after_header(cluster, stream, "max_overcommit=1")
        cluster.run("volume delete filler")
        is_unchanged = read_volume(cluster, "copy")[:8 * MIB] == contents["copy@s0"]
        assert is_unchanged
    receive_snapshot(cluster, larger_stream)
    check_snapshots(cluster, {"copy@s0": contents["copy@s0"]})


def test_stream_that_cannot_fit_is_refused_before_the_copy(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s0")
    expected = bytes(guest.expected)
    guest.volume.run("resize", "--size 128MiB")
    guest.expected += bytes(127 * MIB)
    guest.connect(guest.uri)
    for offset in range(0, 128 * MIB, 8 * MIB):
        guest.write(offset, 8 * MIB)
    cluster.run("snapshot create db@s1")
    with run_cluster("--nodes 3 --capacity 128MiB") as other:
        receive_snapshot(other, send_snapshot(cluster, "db@s0"))
        for name, arguments in (("new", "db@s1"), ("copy", "db@s1 --since s0")):
            assert_refused_after_header(other, send_snapshot(cluster, arguments),
                                        "128 MiB of allocated data", name)
        assert [volume["name"] for volume in other.run("volume list")["volumes"]] == ["copy"]
        check_snapshots(other, {"copy@s0": expected})
        is_unchanged = read_volume(other, "copy") == expected
        assert is_unchanged


def test_killed_receive_is_undone_by_the_next(cluster):
    """The second stream does not overwrite the block that the first has written."""
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("snapshot create db@s0")
    guest.write(0, 4 * MIB)
    cluster.run("snapshot create db@s1")
    for name in ("copy", "branch"):
        receive_snapshot(cluster, send_snapshot(cluster, "db@s0"), name)
    cluster.run("snapshot create branch@s2")
    with subprocess.Popen(make_command(cluster, "receive copy --host host1"),
                          stdin=subprocess.PIPE) as process:
        process.stdin.write(send_snapshot(cluster, "db@s1 --since s0")[:-28])
        process.stdin.flush()
        process.kill()
    stream = send_snapshot(cluster, "branch@s2 --since s0")
    with pytest.raises(CommandError, match="detach it"):
        receive_snapshot(cluster, stream)
    cluster.run("volume detach copy")
    receive_snapshot(cluster, stream)
    is_equal = read_volume(cluster, "copy") == read_volume(cluster, "branch")
    assert is_equal


def kill_receive_before_end_frame(cluster, stream, min_live_bytes=0):
    """`stream` exceeds the pipe's buffer, so the volume is importing when the write returns.

    The kill drops what the command has not stored yet, so it waits for `min_live_bytes`.
    """
    with subprocess.Popen(make_command(cluster, "receive copy --host host1"),
                          stdin=subprocess.PIPE) as process:
        process.stdin.write(stream[:-28])
        process.stdin.flush()
        wait_for_live_bytes(cluster, min_live_bytes)
        process.kill()
    cluster.run("volume detach copy")


def create_two_streams(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("snapshot create db@s0")
    guest.write(0, 4 * MIB)
    cluster.run("snapshot create db@s1")
    return guest, send_snapshot(cluster, "db@s0"), send_snapshot(cluster, "db@s1 --since s0")


def test_killed_full_receive_is_replaced_by_the_next(cluster):
    """The second stream has no frame for the blocks that the first has written."""
    guest, full_stream, _ = create_two_streams(cluster)
    kill_receive_before_end_frame(cluster, full_stream)
    sparse_guest = Guest(Volume(cluster, "sparse", 8 * MIB))
    sparse_guest.write(MIB)
    cluster.run("snapshot create sparse@s0")
    receive_snapshot(cluster, send_snapshot(cluster, "sparse@s0"))
    is_equal = read_volume(cluster, "copy") == sparse_guest.expected
    assert is_equal


def test_killed_full_receive_is_replaced_by_a_larger_stream_but_not_a_smaller_one(cluster):
    _, full_stream, _ = create_two_streams(cluster)
    kill_receive_before_end_frame(cluster, full_stream)
    Volume(cluster, "small", 4 * MIB)
    guest = Guest(Volume(cluster, "large", 12 * MIB))
    guest.write(10 * MIB)
    cluster.run("snapshot create small@s0")
    cluster.run("snapshot create large@s0")
    with pytest.raises(CommandError, match="cannot shrink .* delete it"):
        receive_snapshot(cluster, send_snapshot(cluster, "small@s0"))
    receive_snapshot(cluster, send_snapshot(cluster, "large@s0"))
    is_equal = read_volume(cluster, "copy") == guest.expected
    assert is_equal


@pytest.mark.parametrize("is_importing", [False, True])
def test_receive_that_has_created_its_snapshot_can_be_repeated(cluster, is_importing):
    """A killed later stream leaves the record that a kill just after the creation does."""
    guest, *streams = create_two_streams(cluster)
    expected = bytes(guest.expected)
    for stream in streams:
        receive_snapshot(cluster, stream)
    guest.write(0, 4 * MIB)
    cluster.run("snapshot create db@s2")
    later_stream = send_snapshot(cluster, "db@s2 --since s1")
    if is_importing:
        kill_receive_before_end_frame(cluster, later_stream)
        with pytest.raises(CommandError, match="repeat it") as failure:
            cluster.run("volume attach copy --host host0")
        assert "delete" not in str(failure.value)
    receive_snapshot(cluster, streams[1])
    is_equal = read_volume(cluster, "copy") == expected
    assert is_equal
    receive_snapshot(cluster, later_stream)
    with pytest.raises(CommandError, match="already exists"):
        receive_snapshot(cluster, streams[1])


def test_salvage_reports_a_receive_that_starts_before_its_survey(cluster):
    _, full_stream, stream = create_two_streams(cluster)
    receive_snapshot(cluster, full_stream)
    wait_until_unowned(cluster, "copy")
    first_host = cluster.run("volume show copy")["members"][0]["host"]
    cluster.pause(first_host)
    with start_command(cluster, "volume salvage copy --dry-run") as salvage:
        wait_until(lambda: [event["outcome"] for event in list_events(
            cluster, "--action 'volume salvage'")] == ["succeeded"], description="the first record")
        salvage.send_signal(signal.SIGSTOP)
        cluster.resume(first_host)
        wait_until(lambda: cluster.get_host(first_host)["is_up"], description="the resumed host")
        kill_receive_before_end_frame(cluster, stream)
        wait_until_unowned(cluster, "copy")
        salvage.send_signal(signal.SIGCONT)
        report = json.loads(salvage.communicate(timeout=TIMEOUT_S)[0])
    assert (report.get("is_importing"), report.get("is_complete")) == (True, False), report


def test_events_name_the_command_that_reads_a_snapshot_and_the_parent_of_a_clone(cluster):
    create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s0")
    send_snapshot(cluster, "db@s0")
    cluster.run("volume salvage db --snapshot s0 --dry-run")
    cluster.run("volume clone db@s0 vm --iops 500")
    [event] = wait_for_events(cluster, "--action 'volume clone'", 1)
    assert event["detail"] == 'limits.iops=500 parent.volume="db" parent.name="s0"'
    for action in ("snapshot send", "volume salvage"):
        [event] = wait_for_events(cluster, f"--action '{action}'", 1)
        assert (event["volume"], event["detail"]) == ("db", None)
    assert not list_events(cluster, "--action 'volume export'")


@pytest.mark.cluster(nodes=3)
def test_send_times_out_without_hosts_and_placement(cluster):
    create_filled_guest(cluster, 32 * MIB)
    cluster.run("snapshot create db@s0")
    with subprocess.Popen(make_command(cluster, "send db@s0"), stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            process.stdout.read(1)
            cluster.kill("placement", *cluster.get_host_names())
            error = process.communicate(timeout=60 + TIMEOUT_S)[1].decode()
        finally:
            process.kill()
    assert process.returncode == 1 and "for 60 s: cannot reach the placement service" in error


@pytest.mark.cluster(nodes=6, capacity="256MiB")
def test_incremental_that_fits_only_without_its_base_is_refused(cluster):
    with run_cluster("--nodes 3") as other:
        guest = create_filled_guest(other, 140 * MIB)
        other.run("snapshot create db@s0")
        guest.fill()
        other.run("snapshot create db@s1")
        receive_snapshot(cluster, send_snapshot(other, "db@s0"))
        stream = send_snapshot(other, "db@s1 --since s0")
    wait_until(lambda: cluster.run("host list")["hosts"],
               lambda hosts: sum(host["live_bytes"] >= 140 * MIB for host in hosts) >= 3, "reports")
    assert_refused_after_header(cluster, stream, "140 MiB of allocated data, for which beside")
    assert not cluster.run("volume show copy")["is_importing"]


def test_wrong_base_and_modified_target_are_refused(cluster):
    _, contents = create_history(cluster)
    full_stream = send_snapshot(cluster, "db@s0")
    stream = send_snapshot(cluster, "db@s1 --since s0")
    receive_snapshot(cluster, full_stream)
    Guest(Volume(cluster, "other", 8 * MIB)).volume.run("detach")
    cluster.run("snapshot create other@s0")
    for arguments, message in (
            ((full_stream,), "already exists"), ((stream, "other"), "lacks the stream's base"),
            ((stream, "missing"), "does not exist"),
            ((send_snapshot(cluster, "db@s2 --since s1"),), "lacks the stream's base")):
        with pytest.raises(CommandError, match=message):
            receive_snapshot(cluster, *arguments)
    for arguments, message in (("db@s0 --since s1", "not older"), ("db@s0 --json", "--json"),
                               ("db@s1 --since missing", "does not exist")):
        with pytest.raises(CommandError, match=message):
            send_snapshot(cluster, arguments)

    connect_nbd(cluster.run("volume attach copy --host host0")["nbd_uri"]).pwrite(b"x" * 512, 0)
    cluster.run("volume detach copy --force")
    with pytest.raises(CommandError, match="has been modified"):
        receive_snapshot(cluster, stream)
    assert read_volume(cluster, "copy")[:512] == b"x" * 512
    cluster.run("volume rollback copy@s0")
    receive_snapshot(cluster, stream)
    check_snapshots(cluster, {"copy@s0": contents["db@s0"], "copy@s1": contents["db@s1"]})


@pytest.fixture(params=["directory", "s3"])
def remote_environment(request, tmp_path):
    """Configures rclone's remote `backups`, and nothing else."""
    environment = {"PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}", "HOME": str(tmp_path)}
    if request.param == "directory":
        yield environment | {"RCLONE_CONFIG_BACKUPS_TYPE": "alias",
                             "RCLONE_CONFIG_BACKUPS_REMOTE": str(tmp_path / "objects")}
        return
    minio = shutil.which("minio", path=f"{MINIO_DIRECTORY}:{os.environ['PATH']}")
    if minio is None:
        pytest.skip("minio is not installed; see scripts/fetch_minio.sh")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    with subprocess.Popen(
            [minio, "server", "--quiet", "--address", address, "--console-address", "127.0.0.1:0",
             tmp_path / "objects"],
            env=environment | {"MINIO_ROOT_USER": "test", "MINIO_ROOT_PASSWORD": "test-secret",
                               "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}) as server:
        try:
            environment |= {f"RCLONE_CONFIG_BACKUPS_{key}": value for key, value in {
                "TYPE": "s3", "PROVIDER": "Minio", "ENDPOINT": f"http://{address}",
                "ENV_AUTH": "false", "ACCESS_KEY_ID": "test",
                "SECRET_ACCESS_KEY": "test-secret"}.items()}
            # Without the limits, one attempt before the server is ready backs off for a minute.
            command = "rclone mkdir backups:remora --retries 1 --low-level-retries 1".split()
            wait_until(lambda: subprocess.run(command, env=environment).returncode == 0,
                       description="the S3 server")
            yield environment
        finally:
            server.terminate()


def test_documented_scripts_keep_two_chains_and_restore_the_last(cluster, remote_environment):
    backup_script, restore_script = re.findall(r"```bash\n(.*?)```", DOCUMENT_PATH.read_text(),
                                               re.DOTALL)
    environment = remote_environment | {"REMORA_CLUSTER": str(cluster.directory)}

    def run_script(script):
        return subprocess.run(["bash", "-c", script], env=environment, check=True, text=True,
                              stdout=subprocess.PIPE, timeout=TIMEOUT_S).stdout

    guest = create_filled_guest(cluster, 12 * MIB, "data")
    for day in range(1, 7):
        guest.write(day * MIB, 2 * BLOCK_BYTES)
        script = re.sub(r"(?m)^name=.*", f"name=nightly-{day}", backup_script)
        run_script(re.sub(r"chain_length=\d+ chain_count=\d+", "chain_length=2 chain_count=2",
                          script))
    assert sorted(run_script("rclone lsf -R --files-only backups:remora/data").split()) == [
        "nightly-3/nightly-3", "nightly-3/nightly-4", "nightly-5/nightly-5", "nightly-5/nightly-6"]
    assert [entry["name"] for entry in cluster.run("snapshot list")["snapshots"]] == ["nightly-6"]
    run_script(restore_script)
    is_equal = read_volume(cluster, "data-restored") == guest.expected
    assert is_equal


@pytest.mark.cluster(nodes=3, capacity="250MiB", max_overcommit=1)
@pytest.mark.parametrize("remote_environment", ["directory"], indirect=True)
def test_documented_scripts_need_space_for_only_two_snapshots(cluster, remote_environment):
    """The cluster holds 200 MiB. The third run's upload fails."""
    backup_script, restore_script = re.findall(r"```bash\n(.*?)```", DOCUMENT_PATH.read_text(),
                                               re.DOTALL)

    def run_script(script):
        environment = remote_environment | {"REMORA_CLUSTER": str(cluster.directory)}
        return subprocess.run(["bash", "-c", script], env=environment, timeout=TIMEOUT_S).returncode

    guest = Guest(Volume(cluster, "data", 60 * MIB))
    for day in range(1, 6):
        guest.write(day * MIB)
        script = re.sub(r"(?m)^name=.*", f"name=nightly-{day}", backup_script)
        if day == 3:
            script = script.replace("rclone rcat", "false")
        assert (run_script(script) == 0) == (day != 3)
    guest.volume.run("detach")
    guest.volume.run("delete")
    assert run_script(restore_script) == 0
    uri = cluster.run("volume attach data-restored --host host0")["nbd_uri"]
    guest.connect(uri)
    guest.check_content()


def test_failure_of_a_superseded_full_receive_keeps_later_snapshots(cluster):
    _, full_stream, incremental_stream = create_two_streams(cluster)
    with subprocess.Popen(make_command(cluster, "receive copy --host host1"),
                          stdin=subprocess.PIPE) as process:
        process.stdin.write(full_stream[:-28])
        process.stdin.flush()
        cluster.run("volume detach copy")
        receive_snapshot(cluster, full_stream)
        kill_receive_before_end_frame(cluster, incremental_stream)
    assert process.returncode == 1
    assert [entry["name"] for entry in cluster.run("snapshot list copy")["snapshots"]] == ["s0"]


@contextmanager
def start_receive_without_attachment(cluster, stream_path):
    """Relays the command's requests until it has created volume `copy`, and stops it for the block.

    A command bypasses a relay that is silent for 300 ms, so it has no key until it is stopped.
    """
    relay_path = cluster.directory / "clients" / "volume-manager" / "relay.sock"
    config_path = relay_path.with_name("client.toml")
    config = re.sub(r"(?m)^socket = .*", 'socket = "relay.sock"', config_path.read_text())
    config_path.write_text(re.sub(r"(?m)^key_file = .*", 'key_file = "relay.key"', config))

    def relay_until(sender, text):
        while True:
            source = select.select([client, server], [], [], TIMEOUT_S)[0][0]
            data = source.recv(MIB)
            assert data, f"the connection has ended before a message with {text}"
            (server if source is client else client).sendall(data)
            if source is sender and text in data:
                return

    with (socket.create_server(str(relay_path), family=socket.AF_UNIX) as listener,
          socket.socket(socket.AF_UNIX) as server, stream_path.open("rb") as stream,
          subprocess.Popen(make_command(Cluster(relay_path.parent), "receive copy --host host1"),
                           stdin=stream) as process):
        listener.settimeout(TIMEOUT_S)
        server.connect(str(cluster.directory / "sockets" / "clients" / "volume-manager.sock"))
        with listener.accept()[0] as client:
            relay_until(client, b"host1")  # The request of the creation.
            relay_until(server, b"copy")  # Its reply.
            assert select.select([client], [], [], TIMEOUT_S)[0]
            process.send_signal(signal.SIGSTOP)
            try:
                relay_path.with_name("relay.key").symlink_to(
                    cluster.directory / "certificates" / "volume-manager.key")
                yield process
            finally:
                process.send_signal(signal.SIGCONT)
            process.wait(TIMEOUT_S)


@pytest.mark.parametrize("is_second_killed", [False, True])
def test_full_receive_does_not_mix_with_one_that_overtakes_it(cluster, tmp_path, is_second_killed):
    _, second_stream, _ = create_two_streams(cluster)
    sparse_guest = Guest(Volume(cluster, "sparse", 8 * MIB))
    sparse_guest.write(MIB)
    cluster.run("snapshot create sparse@first")
    (tmp_path / "first").write_bytes(send_snapshot(cluster, "sparse@first"))
    cluster.run("volume clone db@s0 second")
    with start_receive_without_attachment(cluster, tmp_path / "first") as process:
        if is_second_killed:
            kill_receive_before_end_frame(cluster, second_stream)
        else:
            receive_snapshot(cluster, second_stream)
    expected = sparse_guest.expected if is_second_killed else read_volume(cluster, "second")
    is_equal = read_volume(cluster, "copy") == expected
    assert is_equal and process.returncode == (0 if is_second_killed else 1)


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_killed_incremental_that_fits_once_can_be_repeated(cluster):
    with run_cluster("--nodes 3") as other:
        guest = create_filled_guest(other, 85 * MIB)
        other.run("snapshot create db@s0")
        guest.fill()
        other.run("snapshot create db@s1")
        receive_snapshot(cluster, send_snapshot(other, "db@s0"))
        stream = send_snapshot(other, "db@s1 --since s0")
    kill_receive_before_end_frame(cluster, stream, min_live_bytes=170 * MIB)
    assert cluster.run("volume rollback copy@s0")["rewritten_bytes"] == 85 * MIB
    # Overwritten blocks count until a checkpoint. A new leader has no report from before them.
    cluster.restart("placement")
    wait_until(lambda: {host["live_bytes"] for host in cluster.run("host list")["hosts"]},
               lambda sizes: sizes == {170 * MIB}, "the checkpoints")
    receive_snapshot(cluster, stream)
    guest.connect(cluster.run("volume attach copy --host host0")["nbd_uri"])
    guest.check_content()
