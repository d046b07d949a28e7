# W54: after a disk was unplugged, a return migration detached the other disks

**Found by** an independent model tester of clients. The previous host ran 0.4.0, or its daemon did not answer.

**Cause.** The unplugged volume had no destination, so the hook took its previous host for a stale source, and detached that
host's new attachments. The fix of W49 had kept this inference by host name.

**Fix.** `prepare` stores the id of the attachment from which each volume migrates. Only that attachment can be stale.

**Cost.** One more listing at the release of a domain that has written since its migration.

**Test.** `test_return_migration_without_an_unplugged_disk_keeps_the_other_disk`.
