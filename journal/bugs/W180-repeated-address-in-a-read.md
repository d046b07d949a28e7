# W180: a read that named one address twice marked intact blocks damaged

- **Found by** reading the code.
- **Symptom:** the read failed with `kDamaged`, and the store listed an intact version as damaged until a repair. No wrong data was returned, because every block is verified.
- **Cause:** `BlockReader::make_extent()` compared only the first and the last address, so it took a, a, a+2 for three contiguous blocks. Two listed versions of a block resolve to one address once the snapshot between them is deleted, as can happen during a fill.
- **Fix:** it compares each address with the next.
- **Test:** `SnapshotTest.ReadOfOneAddressTwiceMarksNothingDamaged`. It was not shown on the real programs.
