"""Clusters that start with the previous release. See "Upgrade test" in CONTRIBUTING.md."""

import os
from pathlib import Path

import pytest

from tests.support.cluster import BUILD_DIRECTORY, Cluster, install_program


def get_previous_program(variable_name: str = "REMORA_PREVIOUS_PROGRAM") -> Path:
    """Skips the calling test if the environment variable `variable_name` is not set."""
    if variable_name not in os.environ:
        pytest.skip("the `upgrade` stage builds the previous release")
    return Path(os.environ[variable_name]).resolve()


def install_current_program(cluster: Cluster) -> None:
    """Commands use it at once, and each daemon from its next start."""
    install_program(BUILD_DIRECTORY / "remora", cluster.directory.parent)
