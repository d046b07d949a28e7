# G119: a killed receive could not be repeated

- **Found by** an independent model tester.
- **Symptom:** after a kill between the snapshot's creation and the end of the import, the repetition failed with `already exists`. `volume attach` advised deleting the volume, with all its snapshots.
- **Cause:** the name was refused before the volume's state was examined.
- **Fix:** if the volume has the stream's snapshot, by name and content id, and no complete write since, the command ends the import by a rollback to that, and verifies the stream.
  A full stream overwrites a detached volume of its size that is `importing` and has no snapshot. Deleting that instead would lose the settings of a volume whose restore has failed.
  The advice is to repeat the command, and names a deletion only for a volume without snapshots.
- **Tests:** `test_receive_that_has_created_its_snapshot_can_be_repeated`, `test_killed_full_receive_is_replaced_by_the_next`.
