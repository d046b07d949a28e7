# W68: the third of three migrations in quick succession was refused as fenced

**Found by** an independent model tester of clients, from the code.

**Cause.** If each migration began before the background process had updated the metadata, that became two migrations old.

**Fix.** The `migrate` hook replaces each attachment id that it accepts with the owner's.

**Cost.** One more listing for each volume before a migration.

**Test.** `test_migrations_may_precede_the_update_of_the_metadata`.
