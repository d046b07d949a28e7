# G45: the fenced guest of a deleted volume waited for ever after a recovery

- **Found by** the simulator, once seeds that lose etcd included deletions. It was a regression from N6's fix.
- **Symptom:** a host missed a forced detach and the deletion, and etcd was lost. Its guest's requests never failed.
- **Cause:** the host takes an absent record for an omitted volume until any volume is deleted in the new generation.
- **Fix:** a recovery that has surveyed every store and omitted nothing rewrites `last-deletion` as it opens the generation.
- **Remains:** after any other recovery, such requests wait until a recovery with all hosts. Such a recovery cannot tell the
  deleted volume from one that only its missing stores know, whose guest must wait. `MissedDeletionTest` is the expected failure.
- **Test:** `GuestThatMissedTheDeletionOfItsVolumeFailsAfterTheRecovery`.

The remainder is fixed in 0.5.0 by [recorded deletions and generations](../recorded-deletions-and-generations.md).
