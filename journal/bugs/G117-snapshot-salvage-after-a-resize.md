# G117: `salvage --snapshot` failed after the volume had grown

- **Found by** an independent model tester.
- **Symptom:** after the whole copy, `chunk bitmap extends past chunk_count=2`. On a volume that was being written, it also failed with `the replica lacks the requested version`.
- **Cause:** it surveyed the current volume, and then edited that survey and its record to fit the snapshot. The final check compared the members with the shrunk record.
  The first survey also fetched uncommitted records after the snapshot, which a running owner commits meanwhile.
- **Fix:** the survey has a size of its own, and a snapshot's survey ignores later sequences from the start.
- **Test:** `SnapshotIgnoresLaterTailsAndTheChunksThatAResizeHasAdded`.
