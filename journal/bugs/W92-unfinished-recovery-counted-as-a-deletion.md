# W92: an unfinished recovery counted as a deletion

- **Found by** a model developer who followed a lead: that an old backup might report a never-attached volume as deleted after a drain.
  That did not reproduce with an intact etcd, an empty one, or without the new hosts. A drain attaches the volume internally, so the new
  members have replicas. `test_markers_of_a_drain_do_not_delete_a_volume_that_was_never_attached` keeps it so.
- **Symptom:** a recovery stops while it writes its keys, and etcd's revision exceeds the backup's. Its repetition
  reports each of the backup's volumes as deleted that has no surveyed replica and no record in etcd yet. No replica is deleted.
  An independent model tester of the fix saw that for 780 of 900 never-attached volumes, and for none after it.
- **Cause:** a `last-deletion` key that is newer than the backup, in its generation, outranks it. But each recovery rewrites that key
  before it opens the next generation.
- **Fix:** the recovery's write has a value of its own, and shows no deletion.
- **Cost:** after such an interruption, a deletion under 0.4.0 that left no surveyed marker no longer outranks a backup.
  Later deletions have [their own key](W86-deleted-volume-returns-unproven.md).
- **Test:** `LastDeletionKeyOfAnUnfinishedRecoveryOutranksNoBackup`.
