"""The event log says who moved or fenced which volume, when and why."""

from datetime import datetime, timedelta, timezone

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def list_events(cluster, options=""):
    return cluster.run(f"events {options}")["events"]


def wait_for_events(cluster, options, event_count):
    events = wait_until(lambda: list_events(cluster, options),
                        lambda events: len(events) >= event_count, f"events {options}")
    assert len(events) == event_count, events
    return events


def get_fields(event, *names):
    return tuple(event[name] for name in names)


@pytest.mark.sanitized
def test_each_switchover_names_its_hosts_and_its_cause(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    source = connect_nbd(volume.attach("host0"))
    source.pwrite(bytes(BLOCK_BYTES), 0)
    connect_nbd(volume.prepare_migration("host1")).pwrite(bytes(BLOCK_BYTES), 0)
    hypervisor = Cluster(cluster.directory / "clients" / "hypervisor")
    hypervisor.run("volume migrate db --to host2")
    hypervisor.run("volume abort-migration db")

    events = wait_for_events(cluster, "--action switchover", 3)
    assert [get_fields(event, "volume", "previous_host", "host", "epoch") for event in events] == [
        ("db", "host0", "host1", 2), ("db", "host1", "host2", 3), ("db", "host2", "host1", 4)]
    for event, cause in zip(events, ["first write", "volume migrate", "volume abort-migration"]):
        assert cause in event["detail"]
    assert [get_fields(event, "action", "host", "outcome")
            for event in list_events(cluster, "--actor hypervisor")] == [
        ("volume migrate", "host2", "succeeded"), ("volume abort-migration", None, "succeeded")]
    assert list_events(cluster, "--action takeover") == []


def test_each_takeover_names_the_fenced_host_and_survives_a_leader_change(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    volume.attach("host0")
    cluster.restart("host0")
    wait_for_events(cluster, "--action takeover", 1)
    volume.attach("host1", is_forced=True)
    wait_for_events(cluster, "--action takeover", 2)
    cluster.kill("host1")
    wait_for_events(cluster, "--action 'host down' --host host1", 1)
    volume.run("detach", "--force")
    restart, attach, detach = wait_for_events(cluster, "--action takeover", 3)

    assert get_fields(restart, "previous_host", "host", "detail") == (
        None, "host0", "the owner's daemon restarted")
    assert get_fields(attach, "previous_host", "host") == ("host0", "host1")
    assert "attach --force" in attach["detail"]
    assert detach["previous_host"] == "host1" and "detach --force" in detach["detail"]

    cluster.kill("placement")
    cluster.restart("placement")
    assert list_events(cluster, "--action takeover") == [restart, attach, detach]
    command = list_events(cluster, "--action 'volume attach'")[-1]
    assert get_fields(command, "actor", "host", "detail", "outcome") == (
        "administrator", "host1", "is_forced=true", "succeeded")


def test_filters_and_refused_commands(cluster):
    start_time = datetime.now(timezone.utc)
    Volume(cluster, "first", 16 * MIB).attach("host0")
    middle_time = datetime.now(timezone.utc).isoformat()
    Volume(cluster, "second", 16 * MIB).get_status()
    with pytest.raises(CommandError):
        cluster.run("volume attach first --host host1")

    reader = Cluster(cluster.directory / "clients" / "read-only")
    events = list_events(reader, "--actor administrator")
    assert [get_fields(event, "action", "volume", "outcome") for event in events] == [
        ("volume create", "first", "succeeded"), ("volume attach", "first", "succeeded"),
        ("volume create", "second", "succeeded"), ("volume attach", "first", "failed")]
    assert "--force" in events[-1]["error"]
    assert timedelta() < datetime.fromisoformat(events[0]["time"]) - start_time < timedelta(hours=1)
    for options, expected in [("--limit 1", events[3:]), ("--volume second", events[2:3]),
                              ("--host host1", events[3:]), (f"--since {middle_time}", events[2:]),
                              (f"--until {middle_time}", events[:2]), ("--since 1h", events),
                              ("--until 1h", []), ("--since 2d", events), ("--until 2d", [])]:
        assert list_events(reader, f"--actor administrator {options}") == expected, options
    assert "failed: " in reader.run_as_text("events").splitlines()[-1]
    for options in ["--since yesterday", "--limit 0", "--volume a/b"]:
        with pytest.raises(CommandError, match=options.split()[0]):
            list_events(reader, options)


def test_undrain_is_distinguished_from_drain(cluster):
    cluster.run("host drain host0")
    cluster.run("host undrain host0")
    events = list_events(cluster, "--actor administrator --host host0")
    assert [event["action"] for event in events] == ["host drain", "host undrain"]
