# L32: a deleted log counted as a durable copy

Found by an independent model reviewer.

**Symptom.** After `rm log`, the store acknowledged writes, and `min_durable_copies` stayed 3.

**Cause.** Writes to an unlinked file succeed.

**Fix.** A sync or synced write fails if the file has no link when it completes. A check at each checkpoint, as
suggested, would have acknowledged writes until then. An idle store is checked every second.

**Cost.** One `statx` for each batch; none on a raw device.

**Tests.** `FileDiskTest.NothingBecomesDurableInADeletedFile`, `test_idle_store_with_a_deleted_log_is_replaced`.
