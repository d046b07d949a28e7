"""Upgrades by dpkg in a private root directory, with mocks of systemd's programs."""

import os
import re
import subprocess

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.guest import run_tool

PROGRAMS = ["usr/bin/remora", "usr/bin/remora-bench", "usr/lib/remora/obsolete.so"]
PREVIOUS_CONTENT = b"previous release"
MOCKS = ["systemctl", "deb-systemd-invoke", "deb-systemd-helper", "systemd-sysusers",
         "systemd-tmpfiles"]
RESTART = "try-restart remora-placement.service remora-node.service"


def list_releases(is_compatible):
    """Returns the versions in docs/releases.md that have this wire format, or that do not."""
    header = (REPOSITORY_DIRECTORY / "src/rpc/frame.h").read_text()
    current_format = re.search(r"kFormatVersion = (\d+)", header)[1]
    rows = re.findall(r"(?m)^\| ([\d.]+) \|.* (\d+) \|$",
                      (REPOSITORY_DIRECTORY / "docs/releases.md").read_text())
    return [version for version, wire_format in rows
            if (wire_format == current_format) == is_compatible]


class Machine:
    def __init__(self, directory):
        self.directory = directory
        self.root = directory / "root"
        for path in ("root/var/lib/dpkg", "root/run/systemd/system", "mocks"):
            (directory / path).mkdir(parents=True)
        (directory / "calls").touch()
        for name in MOCKS:
            (directory / "mocks" / name).write_text(f'#!/bin/sh\necho "$@" >>"{directory}/calls"\n')
            (directory / "mocks" / name).chmod(0o755)

    def run_command(self, *arguments):
        return subprocess.check_output(arguments, text=True, env=os.environ | {
            "PATH": f"{self.directory}/mocks:/usr/sbin:/usr/bin:/sbin:/bin",
            "DPKG_ROOT": str(self.root), "DPKG_ADMINDIR": f"{self.root}/var/lib/dpkg"})

    def run_dpkg(self, *arguments):
        return self.run_command("dpkg", f"--root={self.root}", f"--log={self.directory}/log",
                                "--force-script-chrootless,depends,not-root", *arguments)

    def install_mock_release(self, version, name="remora", paths=PROGRAMS):
        tree = self.directory / name
        control = (f"Package: {name}\nVersion: {version}\nArchitecture: all\n"
                   "Maintainer: test\nDescription: test\n")
        files = dict.fromkeys(paths, PREVIOUS_CONTENT) | {"DEBIAN/control": control.encode()}
        for path, content in files.items():
            (tree / path).parent.mkdir(0o755, parents=True, exist_ok=True)
            (tree / path).write_bytes(content)
        run_tool("dpkg-deb", "--build", tree)
        self.run_dpkg("--install", f"{tree}.deb")

    def activate_version(self):
        return self.run_command(self.root / "usr/sbin/remora-activate")

    def list_previous_programs(self):
        return [path for path in PROGRAMS if (self.root / path).exists()
                and (self.root / path).read_bytes() == PREVIOUS_CONTENT]

    def list_unit_actions(self):
        return re.findall(r"(?m)^(?:\S*start|stop) .*", (self.directory / "calls").read_text())

    def assert_nothing_is_staged(self):
        assert self.run_command("dpkg-divert", "--list") == ""
        assert list(self.root.glob("**/*.staged")) == []


@pytest.fixture
def machine(tmp_path):
    """Has the last release with another wire format."""
    new_machine = Machine(tmp_path)
    new_machine.install_mock_release(list_releases(is_compatible=False)[-1])
    return new_machine


def test_compatible_upgrade_restarts_the_daemons(machine, package):
    machine.install_mock_release(list_releases(is_compatible=True)[0])
    assert "remora-activate" not in machine.run_dpkg("--install", package)
    assert (machine.list_previous_programs(), machine.list_unit_actions()) == ([], [RESTART])
    machine.assert_nothing_is_staged()


def test_incompatible_upgrade_changes_no_program_until_its_activation(machine, package):
    for _ in range(2):  # The second installation is an upgrade from a compatible, staged version.
        assert "remora-activate" in machine.run_dpkg("--install", package)
        assert (machine.list_previous_programs(), machine.list_unit_actions()) == (PROGRAMS, [])
    version = run_tool("dpkg-deb", "--field", package, "Version")
    for count in (1, 2):
        assert machine.activate_version() == f"remora {version}"
        assert machine.list_previous_programs() == []
        assert machine.list_unit_actions() == [RESTART] * count
        machine.assert_nothing_is_staged()
    assert "/usr/bin" not in machine.run_dpkg("--verify", "remora")


def test_downgrade_ends_the_staging(machine, package):
    machine.run_dpkg("--install", package)
    machine.install_mock_release(list_releases(is_compatible=False)[-1])
    assert machine.list_previous_programs() == PROGRAMS
    machine.assert_nothing_is_staged()


def test_failed_installation_ends_the_staging(machine, package):
    machine.install_mock_release("1", "conflict", ["usr/share/remora/alerts.yml"])
    with pytest.raises(subprocess.CalledProcessError):
        machine.run_dpkg("--install", package)
    assert (machine.list_previous_programs(), machine.list_unit_actions()) == (PROGRAMS, [])
    machine.assert_nothing_is_staged()


def test_removal_deletes_both_versions(machine, package):
    machine.run_dpkg("--install", package)
    machine.run_dpkg("--remove", "remora")
    assert [path for path in PROGRAMS if (machine.root / path).exists()] == []
    machine.assert_nothing_is_staged()


def test_removal_kills_the_connection_keeper(machine, package):
    machine.run_dpkg("--install", package)
    machine.run_dpkg("--remove", "remora")
    assert re.search(r"(?m)^stop remora-node.*\n--system kill remora-node.service$",
                     (machine.directory / "calls").read_text())
