# G144: snapshots and clones of an unproven volume could not be salvaged

- **Found by** an independent model tester.
- **Symptom:** `salvage --snapshot` advised a salvage, and the salvage of a clone did not find its parent.
- **Cause:** both asked for the sources like an export, which an unproven record refuses.
- **Fix:** the request names its command, and a salvage gets an unproven record. So does a request for an ancestor by id, as on the hosts.
  An unseen record may have given the snapshot's name to a later one, so the report has `may_lack_later_writes` if the data is unproven.
- **Test:** `test_snapshot_and_clone_of_an_unproven_volume_are_salvaged`.
