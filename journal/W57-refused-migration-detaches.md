# W57: the refused migration of a fenced domain detached another client

**Found by** an independent model tester of clients, with a client's attachment on the migration's destination.

**Cause.** `prepare` adopted that attachment, `started` refused the migration, and `release` detached the volume.

**Fix.** `prepare` refuses a migration to the volume's owner. A release without a link leaves an attachment that names no domain.

**Cost.** None.

**Test.** `test_refused_migration_keeps_the_attachments_on_its_destination`.
