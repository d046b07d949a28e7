# G189: a rollback to a damaged snapshot overwrote an intact volume

**Found by** an independent model tester of the operator's tools.

**Symptom.** One block that only the snapshot had was damaged in all copies. The rollback overwrote the volume up to that block and failed. The volume stayed `importing`, and each repetition failed in the same way.

**Cause.** Nothing read the snapshot before the first write.

**Fix.** The owner first runs the rollback without its writes, as a part of the count that admits it. The record becomes `importing` only afterwards. So a snapshot or an ancestor that is offline
also leaves the volume unchanged. The error and the manual name the remedies.

**Rejected.** The command could read the snapshot itself, but then needs access to every host, and moves the data to its machine. Zeroing the block and finishing would be a wrong answer.

**Cost.** The snapshot's changed blocks are read twice. On a shared machine with three hosts, three alternating rollbacks of 256 MiB took 2.4, 1.9 and 1.9 s before, and 2.5, 2.8 and 3.2 s after.

**What remains.** A block can be damaged between the two passes. A volume that is `importing` already is not verified, and neither is one on a host of 0.5.0. The error then names the same remedies, except on that host.

**Test.** `test_rollback_to_a_damaged_snapshot_changes_nothing`. `RollbackLeavesAUsableVolumeIfItsSnapshotIsDamagedAfterTheFirstPass` and `test_previous_owner_refuses_a_rollback_to_a_damaged_snapshot` are expected failures.

## Regressions of the fix

An independent model tester of space and snapshots found these three.

**G207: the snapshot could be deleted during the first pass**, because the record names it only afterwards. The rollback then failed. The placement service now remembers the target from the command's
first request, and refuses its deletion while the volume has that command's attachment. Refusing every deletion during a transfer was rejected: it would also block retention during an export or a restore.
A new leader learns the target only from the command's next request. A deletion before that succeeds, and the rollback fails with the volume unchanged. Closing that gap needs a field in the record.
Test: `OnlyTheTargetCannotBeDeletedWhileARollbackVerifiesIt`. `NewLeaderKeepsTheTargetThatARollbackVerifies` is an expected failure for the gap.

**G208: a rollback reserved a whole second copy** whenever that fitted, so imports that fitted were refused. It now always reserves what was counted, and holds nothing during the count. A rollback that
adds blocks discards first, so that it stays within that reservation. That costs another listing of its changed blocks. Test: `RollbackReservesOnlyItsCountedBlocks`.

**G209: a clone's rollback waited for a parent that it did not need**, because the count listed the unchanged, inherited blocks between the changed ones. It now lists one layer after the other, and
an ancestor only if no later layer has written some changed block. The first fix listed all ancestors together, and so still waited for a grandparent. One listing per changed range was rejected:
it takes sequential round trips for each of a guest's scattered writes. The data is read like a guest's, so one read of adjacent changed blocks may still ask an ancestor for those between two inherited ones.
Tests: `RollbackOfOwnBlocksNeedsNoParent`, `RollbackOfTheParentsBlocksNeedsNoGrandparent`.
