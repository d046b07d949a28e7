"""The Debian package, unpacked outside the repository."""

import json
import os
import re
import subprocess
import tomllib

import pytest

from tests.support.cluster import Cluster
from tests.support.deployment import create_deployment
from tests.support.guest import run_tool

pytestmark = pytest.mark.timeout(3600)  # Includes building remora.


@pytest.fixture(scope="module")
def root(package, tmp_path_factory):
    directory = tmp_path_factory.mktemp("root")
    run_tool("dpkg-deb", "--extract", package, directory)
    return directory


def test_lintian_reports_nothing(package):
    run_tool("lintian", "--fail-on=error,warning", *package.parent.glob("*.deb"))


def test_every_link_in_the_docs_has_a_target(root):
    links = [(page, target) for page in root.glob("usr/share/doc/remora/**/*.md")
             for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())]
    assert links
    assert [(page.name, target) for page, target in links
            if not (page.parent / target).exists()] == []


def test_systemd_accepts_the_units(root, tmp_path):
    for path in root.glob("lib/systemd/system/*"):
        (tmp_path / path.name).write_text(re.sub(
            "(/usr/(bin|libexec)/remora)", rf"{root}\1", path.read_text()))
    units = sorted(tmp_path.iterdir())
    result = subprocess.run(["systemd-analyze", "verify", "--man=no", *units], capture_output=True)
    assert (len(units), result.returncode, result.stderr) == (3, 0, b"")


def test_each_unit_has_a_user_of_its_own(root):
    users = [re.search(r"(?m)^User=(.*)", path.read_text())[1]
             for path in root.glob("lib/systemd/system/*")]
    assert sorted(users) == sorted(
        re.findall(r"(?m)^u (\S+)", (root / "usr/lib/sysusers.d/remora.conf").read_text()))


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the owners of files")
def test_units_take_only_their_own_files_from_the_previous_user(root):
    with create_deployment() as deployment:
        etcd, placement = deployment.reserve_address(), deployment.reserve_address()
        deployment.administrator.run(f"cluster init --etcd {etcd} --placement {placement}")
        deployment.add_etcd_member("machine", etcd)
        path = deployment.join("machine", "placement", deployment.issue("placement"),
                               f"--address {placement}")
        for user, config_path in [("daemon", path), ("nobody", path.with_name("etcd.env"))]:
            run_tool(root / "usr/libexec/remora/transfer-files", "root", user, config_path)
        assert {file.name: file.owner() for file in path.parent.glob("**/*")
                if file.owner() != "root"} == {"placement.key": "daemon", "etcd.key": "nobody"}
        assert {file.owner() for file in path.parents[1].glob("data/**/*")} == {"nobody"}


def test_packaged_programs_drain_a_host_under_load(root, tmp_path):
    cluster = Cluster(tmp_path / "cluster", root / "usr/bin/remora")
    cluster.start("--nodes 5")
    try:
        report = json.loads(run_tool(
            root / "usr/bin/remora-bench", "drain", "--cluster", cluster.directory, "--json",
            *"--size 32MiB --write-rate 1000 --duration 1 --warm-up 0 --neighbours 1".split(),
            *"--neighbour-size 8MiB --memory-copy-time 0.1 --polling off".split()))
    finally:
        cluster.stop()
    assert report["passed"] and report["read_back_bytes"] > 0
    assert cluster.find_crashes() == []
    assert not [line for name in ("placement", "host0")
                for line in cluster.read_log(name).splitlines() if " error: " in line]


@pytest.mark.parametrize("name, command", [
    ("node.toml", "node --config {}/node.toml"),
    ("placement.toml", "placement --config {}/placement.toml"),
    ("client.toml", "host list --cluster {}"),
])
def test_example_has_exactly_the_keys_that_the_program_reads(root, tmp_path, name, command):
    example = (root / "usr/share/remora/examples" / name).read_text()
    # Values are checked before keys, so this error also shows that every value is valid.
    with_defaults = re.sub(r"^# (\w+ = .)", r"\1", example, flags=re.MULTILINE)
    (tmp_path / name).write_text(with_defaults + "unknown = 1\n")
    error = subprocess.run([root / "usr/bin/remora", *command.format(tmp_path).split()],
                           capture_output=True, text=True).stderr
    assert "unknown key 'unknown'" in error and tomllib.loads(example)
    assert set(re.findall(r"^(?:# )?(\w+) =", example, re.MULTILINE)) == set(
        error.strip().partition("expected one of: ")[2].split(", ")), "update docs/configuration.md"


@pytest.mark.parametrize("line, expected", [
    ("remora vol", ["volume"]),
    ("remora volume attach db --ho", ["--host"]),
    ("remora --json cluster issue ", ["client", "etcd", "host", "placement"]),
    ("remora join host credentials --data-d", ["--data-directory"]),
    ("remora volume show ", []),
    ("remora-bench migrate --vm", ["--vms"]),
])
def test_completion(root, line, expected):
    script = ('source "$0/$1"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); "_${1/-/_}"; '
              'echo "${COMPREPLY[@]}"')
    assert run_tool("bash", "-c", script, root / "usr/share/bash-completion/completions",
                    *line.split(" ")).split() == expected


@pytest.mark.parametrize("page, pattern", [
    ("remora", r"remora-volume\(1\)\s+Create"),
    ("remora-volume", r"remora volume attach .* NAME\s+Make a host the owner"),
    ("remora-cluster", r"--role ROLE REQUIRED\s+administrator, volume-manager"),
    ("remora-bench-load", r"--distribution \S+\s+Distribution of offsets"),
    ("remora-bench-load", r"--uri TEXT\s+NBD URI"),
])
def test_man_page(root, page, pattern):
    assert re.search(pattern, run_tool("man", "--local-file",
                                       root / f"usr/share/man/man1/{page}.1.gz"))
