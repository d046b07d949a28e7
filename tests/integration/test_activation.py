"""remora-activate's check of the cluster and handling of libvirt domains, with mocks."""

import subprocess

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.known_bugs import expect_bug

MOCKS = {
    "dpkg-divert": "",
    "virsh": """
        case $* in
          *dumpxml*) echo "$4" ;;
          *--state-running*) echo running fenced ;;
          *) echo running paused fenced ;;
        esac""",
    "remora": """
        [ "$1" = libvirt-hook ] || exit 0
        read -r domain
        echo "$2 $domain"
        [ "$domain" != fenced ]"""}


def run_activation(root, mocks, *options):
    for path in ("usr/bin", "run/remora-libvirt"):
        (root / path).mkdir(parents=True, exist_ok=True)
    for name, script in mocks.items():
        (root / "usr/bin" / name).write_text(f"#!/bin/sh\n{script}\n")
        (root / "usr/bin" / name).chmod(0o755)
    return subprocess.run(
        ["sh", REPOSITORY_DIRECTORY / "packaging/remora-activate.sh", *options],
        capture_output=True, text=True, env={"DPKG_ROOT": root, "PATH": f"{root}/usr/bin:/usr/bin"})


def test_activation_records_every_active_domain_and_starts_none(tmp_path):
    result = run_activation(tmp_path, MOCKS)
    assert result.returncode == 0
    assert result.stdout.splitlines() == ["record running", "record paused", "record fenced"]
    assert "domain fenced cannot migrate" in result.stderr


def check_cluster_with_down_host(root, last_attach_time_s):
    """The mock of `sleep` is the clock. A volume gets a new epoch in each second until then."""
    (root / "clock").touch()
    result = run_activation(root, {
        "sleep": f"echo >>{root}/clock",
        "remora": f"""
            time_s=$(wc -l <{root}/clock)
            case $1 in
              status) echo '"is_up": false' ;;
              *) echo '"epoch":' $((time_s < {last_attach_time_s} ? time_s : {last_attach_time_s}))
            esac"""}, "--check")
    return result, len((root / "clock").read_text())


def test_check_waits_until_the_latest_owner_has_excluded_a_host_that_is_down(tmp_path):
    result, duration_s = check_cluster_with_down_host(tmp_path, last_attach_time_s=8)
    assert (result.returncode, duration_s) == (0, 17)


def test_check_fails_while_owners_keep_changing_beside_a_host_that_is_down(tmp_path):
    result, _ = check_cluster_with_down_host(tmp_path, last_attach_time_s=1000)
    assert result.returncode == 1 and "keep changing their owners" in result.stderr


@pytest.mark.parametrize("is_staged", [False, True])
def test_activation_finishes_a_release_that_the_previous_version_has_left_pending(tmp_path,
                                                                                  is_staged):
    mark = tmp_path / "run/remora-libvirt/.release-db"
    mark.parent.mkdir(parents=True)
    mark.touch()
    remora_mock = '[ "$1" != libvirt-hook ] || echo "$2" $(cat)'
    mocks = MOCKS | {"virsh": "", "remora": remora_mock}
    if is_staged:
        mocks["remora.staged"] = remora_mock
    assert run_activation(tmp_path, mocks).stdout.split() == ["resume-releases", "db"] * is_staged


def test_activation_refuses_an_epoch_that_begins_between_the_check_and_the_switch(tmp_path):
    (tmp_path / "usr/bin").mkdir(parents=True)
    (tmp_path / "usr/bin/remora.staged").touch()
    (tmp_path / "epoch").write_text("1")
    result = run_activation(tmp_path, {
        "sleep": "", "virsh": "",
        "dpkg-divert": f"echo 2 >{tmp_path}/epoch",  # The first step of the switch.
        "remora": f"""
            case $1 in
              status) echo '"is_up": false' ;;
              *) echo '"epoch":' $(cat {tmp_path}/epoch)
            esac"""})
    assert (tmp_path / "epoch").read_text() == "2\n"
    with expect_bug("G114"):
        assert "keep changing their owners" in result.stderr
