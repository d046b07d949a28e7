# L89: the collection destroyed an unmanaged snapshot

- **Found by** an independent model tester of OpenStack, and a review of the assumptions about other software.
- **Symptom:** a snapshot was gone from remora within 10 minutes of `os-unmanage`.
- **Cause:** the driver took a deleted row for a deletion, and Cinder also deletes the row of an unmanaged snapshot.
- **Fix:** only `delete_snapshot` records a deletion, [in remora](../cinder-deletion-records.md). `unmanage_snapshot` labels the volume, whose deletion then keeps its unrecorded snapshots.

**Cost:** a snapshot whose deletion 0.5.0 deferred has no record, and cannot be told from an unmanaged one. It stays until its volume is deleted.

**Tests:** `test_unmanaged_snapshot_outlives_its_clone_and_its_volume`.
