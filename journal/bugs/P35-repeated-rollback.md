# P35: a repeated rollback rewrote what earlier ones had restored

- **Found by** an independent model tester.
- **Symptom:** each rollback to one snapshot rewrote every block that had ever changed since it, so a test VM's reset grew slower.
- **Cause:** it listed every version above the snapshot's, and a rollback's own writes have such versions.
- **Fix:** if the last finished rollback was to the same snapshot, it lists the versions above that one's end. The record already had that sequence, for `snapshot receive`.
- **Second fix:** the record has no progress of an interrupted rollback, and only the last finished one. So a rollback reads each range before it writes it, and omits the leading and trailing blocks that are equal.
- **Cost:** one more read of each range. The reads are paced like the writes, so an interrupted or alternating rollback saves writes and space, but little time.
- **Tests:** `test_repeated_rollback_rewrites_only_the_later_changes`, `test_rollback_skips_what_an_earlier_one_to_another_snapshot_has_restored`.
