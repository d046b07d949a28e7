# G117: `salvage --snapshot` failed after the volume had grown

- **Found by** an independent model tester.
- **Symptom:** after the whole copy, `chunk bitmap extends past chunk_count=2`. On a volume that was being written, it also failed with `the replica lacks the requested version`.
- **Cause:** it surveyed the current volume, and then edited that survey and its record to fit the snapshot. The final check compared the members with the shrunk record.
  The first survey also fetched uncommitted records after the snapshot, which a running owner commits meanwhile.
- **Fix:** the survey has a size of its own, and a snapshot's survey ignores later sequences from the start.
- **Test:** `SnapshotIgnoresLaterTailsAndTheChunksThatAResizeHasAdded`.

## It still failed on a volume that was being written

An independent model tester found that. With one writer on five hosts, 4 of 18 salvages failed after their copy.

- **Cause:** the final check took any trim of a spare for a change of the snapshot, and a running owner trims its spares continually.
- **Fix:** a trim of later sequences does not count. A spare also drops the snapshot's own writes, so it is not read if two complete copies answer.
  With fewer, the owner cannot trim it. One complete copy does not suffice, because only a spare could then replace a damaged block.
- **Tests:** `test_snapshot_is_salvaged_while_its_volume_is_written`, `SnapshotNeedsNoSpareBesideTwoCompleteCopies`.
