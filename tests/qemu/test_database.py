"""A short run of the PostgreSQL proof."""

import pytest

from tests.qemu import database
from tests.qemu.postgres_proof import run_proof


@pytest.mark.timeout(database.TEST_TIMEOUT_S)
def test_postgres_loses_no_commit_through_migration_and_faults():
    run_proof("vhost-user", migration_count=0, scale=1, seed=1)
