# W57: the refused migration of a fenced domain detached another client

**Found by** an independent model tester of clients, with a client's attachment on the migration's destination.

**Cause.** `prepare` adopted that attachment, `started` refused the migration, and `release` detached the volume.

**Fix.** `prepare` refuses a migration to the volume's owner. A release without a link leaves an attachment that names no domain.

**Cost.** None.

**Test.** `test_refused_migration_keeps_the_attachments_on_its_destination`.

**Second fix,** from a model tester's lead. With an expired mark (L51), `prepare` still adopted the attachment. It now refuses one that has a
connected client, whatever the mark's age (`test_refused_migration_with_an_expired_mark_keeps_a_connected_client`). A plain start with
an old mark and such a client therefore fails once. An attachment without a connection is still adopted and released, as by any start.

**Third fix,** found by an independent model tester of the second. If the daemon did not answer, the connection count was read as zero.
`prepare` now refuses then too, which also fails a plain start with an old mark in that state. The same test covers it with `pause_s=8`.
