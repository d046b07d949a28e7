# P31: purged snapshots and killed imports were never collected

- **Found by** an independent model tester of OpenStack.
- **Symptom:** a deleted snapshot stayed if `cinder-manage db purge` ran while it had a clone. A killed import left an attached volume.
- **Cause:** the snapshot's only record was Cinder's row. An image got its label only after the import.
- **Fix:** the snapshot's record is [in remora](../cinder-deletion-records.md). The driver creates an image's volume with its labels, and then fills it with `volume restore`. It collects an incomplete image of its own machine under the lock, and another machine's after a day.

**Rejected:** collecting every `image-*` without a snapshot, which would delete an operator's volume of that name. So the unlabelled leftovers of 0.5.0 stay.

**Cost:** `volume restore` reads the image once more than `volume import`.

**Tests:** `test_deleted_snapshot_is_collected_after_a_purge_and_any_kill`, `test_killed_import_is_collected_or_repeated`, `test_import_of_another_machine_is_collected_only_after_a_day`.
