# L50: an outdated salvage permitted the deletion of a served volume

- **Found by** a review of L8's fix, and reproduced on real processes.
- **Symptom:** two paused hosts returned after a salvage, and the guest wrote again. When they were silent once more,
  `volume delete --force` deleted the volume, with writes that the salvaged copy lacks.
- **Cause:** the leader remembered only the salvaged epoch, which a pause or a partition does not end.
- **Fix:** it also remembers the time. A host or store counts as given up only if it has not answered since.
- **Cost:** a host that fails after the salvage needs another salvage, or `host remove`.
- **Test:** `test_salvage_permits_no_deletion_after_the_hosts_have_returned`.
