# L119: a recovery restores a failed clone whose parent was deleted

**Found by** the simulator's seed 27930. It has not been shown on the real programs.

**Symptom.** etcd was rolled back during `volume clone`, which failed after two hosts had created empty replicas. A recovery without those two hosts did not find the clone,
and `snapshot delete` of its parent succeeded. A recovery with all hosts then restored the clone without its parent. No acknowledged write or command was lost.

**Cause.** The parent's [digest](../snapshot-dependents.md) protects a clone once its command has succeeded, and a clone that has been opened is on three hosts. This one was neither,
and the recovery restored it without looking at its parent.

**Fix.** The recovery deletes a clone that etcd lacks and that was never opened, if its parent's volume has a final deletion, or a proven record in which the snapshot is
deleted or being deleted. If the clone's own record is unproven, it is only omitted. A first version always omitted it, and leaked its replicas.

**The checker** also demanded the parent between the two recoveries, although it lets a recovery with all hosts drop a volume without data. No surveyed store knew of the clone,
so only a ban on all deletions after any partial recovery could have met that. It now skips a clone while a recovery has omitted it, if its command has not succeeded and it was never opened.
With that change alone the seed still fails, after the second recovery.

**Test.** `DeletesAnUnopenedCloneOnlyAfterTheDeletionOfItsParent`; the mutations `unopened_clone_follows_its_parent` and `unopened_clone_needs_deleted_parent`.
