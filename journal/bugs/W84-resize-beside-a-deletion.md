# W84: a resize that raced with a deletion waited 10 s and reported a false cause

- **Found by** an independent model tester of the fixes. It was a regression from [W23's fix](W20-W22-deleted-volumes-return.md).
- **Symptom:** `volume resize` or `limit` said that the volume "was changed", although it no longer existed.
- **Cause:** no host can confirm the settings of a deleted volume, and the confirmation retried until its deadline.
- **Fix:** when a host fails and the catalog lacks the volume, the command reads etcd, and fails with `not_found` if the record is gone.
- **Cost:** none known.
- **Test:** `ResizeOfADeletedVolumeAwaitsNoConfirmation`.
