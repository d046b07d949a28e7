"""remora-activate's handling of libvirt domains, with mocks of virsh and remora."""

import subprocess

from tests.support.cluster import REPOSITORY_DIRECTORY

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


def test_activation_records_every_active_domain_and_starts_none(tmp_path):
    for path in ("usr/bin", "run/remora-libvirt"):
        (tmp_path / path).mkdir(parents=True)
    for name, script in MOCKS.items():
        (tmp_path / "usr/bin" / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / "usr/bin" / name).chmod(0o755)
    result = subprocess.run(
        ["sh", REPOSITORY_DIRECTORY / "packaging/remora-activate.sh"], capture_output=True,
        text=True, check=True, env={"DPKG_ROOT": tmp_path, "PATH": f"{tmp_path}/usr/bin:/usr/bin"})
    assert result.stdout.splitlines() == ["record running", "record paused", "record fenced"]
    assert "domain fenced cannot migrate" in result.stderr
