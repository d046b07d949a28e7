import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY


@pytest.fixture(scope="session")
def package(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("output directory")
    output = subprocess.check_output([REPOSITORY_DIRECTORY / "scripts/package.sh", "."],
                                     cwd=directory, text=True)
    driver_package, = directory.glob("python3-remora-openstack_*_all.deb")
    assert set(directory.iterdir()) == {Path(output.strip()), driver_package}
    return Path(output.strip())
