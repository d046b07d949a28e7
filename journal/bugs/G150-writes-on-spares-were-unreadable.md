# G150: acknowledged writes that only spares held could not be read

- **Found by** an independent model tester of the core.
- **Symptom:** a volume outgrew the stores of all three full members, and its writes committed on three spares. Reads of 10 to 13 chunks
  then had no reply after 60 s, with every host up.
- **Cause:** a read needed one member whose coverage proves the block current. Spares were never asked, and the fill that
  would have made a full member complete had no space.
- **Fix:** once every reachable copy has refused a read as outdated, the owner requests the blocks as fill slices from all members. It takes each
  block's highest version, and answers when the joint coverage reaches from there to the commit point. That also serves extents and the
  merges of partial writes. Members of 0.5.0 answer such requests.
- **Cost:** none for other reads. These ones may first wait for a heartbeat. They ran at the rate of repairs until [P47](P47-repairs-starve-merged-reads.md).
- **Exports and snapshots** had their own readers, which still needed one complete member. They now use the same `SliceMerger` ([G108](G106-G108-P26-second-read-path.md)).
- **Tests:** `WritesThatOnlySparesHoldAreReadable`, `WritesThatOnlySparesHoldAreExported`, and the mutation `merged_read_needs_coverage`.

## Rejected

| Option | Why not |
|---|---|
| Ask the spares like any other member | A spare cannot answer for a block that it lacks, so a read of old and new blocks together still waits. A trim between its check of the coverage and its read could also make it return zeros. |
| Let a fill without space try all sources at once | It helps only chunks without new data. |
