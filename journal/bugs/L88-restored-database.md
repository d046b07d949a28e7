# L88: after a restore of Cinder's database, the collection destroyed a volume in use

- **Found by** an independent model tester of OpenStack.
- **Symptom:** a deleted volume with a clone reappeared in a restored database, and was written. The deletion of the clone destroyed it.
- **Cause:** the label `cinder.state=deleted` was trusted for good.
- **Fix:** each use removes the record of a deletion, and a row in Cinder's database vetoes the collection. See [the design](../cinder-deletion-records.md).

**Cost:** one `volume show` before a connection, snapshot, clone, extension, revert, reimage or upload.

**Tests:** `test_restored_database_keeps_a_deleted_volume_and_snapshot`, `test_each_use_cancels_a_deletion`.
