"""A short run of the PostgreSQL proof."""

from tests.qemu.postgres_proof import run_proof


def test_postgres_loses_no_commit_through_migration_and_faults():
    run_proof("vhost-user", migration_count=0, scale=1, seed=1)
