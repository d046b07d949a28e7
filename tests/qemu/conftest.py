from collections.abc import Iterator

import pytest

from tests.integration.conftest import cluster  # noqa: F401
from tests.qemu.machine import MachineGroup, run_machines


@pytest.fixture
def machines() -> Iterator[MachineGroup]:
    with run_machines() as group:
        yield group
        group.print_logs()  # pytest shows this output only for a failed test.
