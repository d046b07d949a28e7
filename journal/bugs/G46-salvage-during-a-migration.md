# G46: a salvage was refused after the loss of both hosts of a prepared migration

- **Found by** a rerun of L33's control case. It was a regression from L8's fix.
- **Symptom:** `volume salvage` failed with "may be served", and advised a salvage.
- **Cause:** a guest's silent host counts as running, since it may be cut off only from the placement service. The
  source, the destination and one survivor made three hosts.
- **Fix:** only one of them counts, as without a migration.
- **Cost:** none.
- **Test:** `test_volume_is_salvaged_after_the_loss_of_both_hosts_of_a_migration`.
