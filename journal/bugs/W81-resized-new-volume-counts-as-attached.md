# W81: a resized new volume counted as attached after a host's restart

- **Found by** an independent model tester of the fixes. It was a regression from [W23's fix](W20-W22-deleted-volumes-return.md).
- **Symptom:** after `volume create`, `resize` or `limit`, and a restart of a member's host, the volume had an epoch.
  The libvirt hook then refused a storage migration onto it.
- **Cause:** the confirmation creates empty replicas. A boot marks them as unconfirmed, so the placement service attached the volume.
- **Fix:** the service ignores that mark while a volume has opened no epoch, as it does a missing replica. No write can be lacking.
- **Second fix,** found by an independent model tester of the first: a recovery raises the epoch of every volume, with the same effect.
  A volume now counts as never attached until an epoch has been opened (`test_storage_migrates_onto_new_volumes`).
- **Third fix:** a drain or repair that moves a new volume attaches it internally, with the same effect. The record now counts the releases of
  internal attachments while the volume has no other sequence. If that count equals `last_end`, nothing was written, even under 0.4.0
  (`test_storage_migrates_onto_new_volumes_that_a_drain_has_moved`, `InternalReleasesAreCountedUntilAnyOtherSequence`).
- **Limit:** the migration is still refused during the takeover that begins such a move, and after a move that a host of 0.4.0 has made.
- **Cost:** one more field in the volume's record.
- **Test:** `ConfirmedChangeGivesANewVolumeNoEpoch`.

**Later.** The hook now waits for the takeover that begins a move (`test_storage_migration_waits_for_the_takeover_that_moves_a_new_volume`).
