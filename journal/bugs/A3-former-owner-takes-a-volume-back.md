# A3: a former owner's certificate took a volume back

**Found by** an independent model tester of the guards.

**Cause.** The command was authorized from the cached record, and then acted on a newer one.

**Fix.** That of [W25](W25-two-hosts-fence-one-owner.md).

**Tests.** `test_former_owner_cannot_take_a_volume_back_before_its_migration_is_recorded`.

**More tests:** `test_former_owner_aborts_only_once_the_destination_has_no_client`,
`test_former_owner_cannot_abort_the_migrations_of_a_domain_that_left`.
