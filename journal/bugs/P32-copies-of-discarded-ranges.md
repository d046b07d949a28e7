# P32: a copy of discarded ranges was slow, and counted as stuck

- **Found by** an independent model tester.
- **Symptom:** the guest of a 16 TiB volume discarded its free space before and after each of two snapshots. The destination's healthy copy was removed after 31 s, again and again.
- **Causes:** the placement service takes a change of a replica's filled bytes for progress, and zero runs added none. A listing with history also ended after 32 chunks, and made two lookups in RocksDB for each.
- **Fix:** the host's report adds the size of each zero run. A listing covers 256 chunks that have only zero ranges, and reads the rows of 16 together.
- **Result:** the case's copy was local after 52 s with the first change, and after 26 s with both. Single runs on a busy shared machine.
- **Still slow:** the history has one row for each discarded chunk, so a copy, `verify` and `send` take time in proportion to the discarded size. Rows that span chunks would change the stored format, and were not built.
  With 1 TiB discarded before each of two snapshots, a `send` took 3.5 s and `verify` 17 s (one run on a shared machine). `OneListingSpansARangeThatWasDiscardedBesideASnapshot` is the expected failure.
- **Tests:** `FillTest.CopyOfZeroedRangesCountsAsProgress` and `SnapshotTest.OneListingSpansManyChunksThatWereDiscardedTwice`.
