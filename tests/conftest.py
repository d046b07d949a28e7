from contextlib import suppress

import pytest

pytest.register_assert_rewrite("tests.qemu", "tests.support")

from tests.support.namespaces import enter_mount_namespace  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def private_mounts() -> None:
    """A process that copies the machine's mount namespace would keep a test's mounts alive."""
    with suppress(PermissionError):  # Then the tests that mount are skipped.
        enter_mount_namespace()
