from collections.abc import Generator
from contextlib import suppress
from typing import Any

import pytest

pytest.register_assert_rewrite("tests.qemu", "tests.support")

from tests.support.cluster import Cluster  # noqa: E402
from tests.support.namespaces import enter_mount_namespace  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def private_mounts() -> None:
    """A process that copies the machine's mount namespace would keep a test's mounts alive."""
    with suppress(PermissionError):  # Then the tests that mount are skipped.
        enter_mount_namespace()


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    """Keeps the logs of a failed test's clusters. A fixture does not see its test's exception."""
    report = (yield).get_result()
    if report.failed and report.when == "call":
        for value in item.funcargs.values():
            if isinstance(value, Cluster) and (value.directory / "logs").exists():
                report.sections.append(("Saved logs", str(value.save_logs())))
