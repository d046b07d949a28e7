# G8 again: data took the segments that the map had to borrow

**Found by** an independent model tester of regressions since 0.4.1. Preallocated stores with 97% of 512 MiB stopped at 75%, in 6 of 7 runs
and without a fault. One guest overwrote isolated blocks, and another wrote 100 MiB/s. Deleting a volume did not help.

**Cause.** A cycle: only a checkpoint frees segments, a checkpoint needs space for the map, and the map gets it from free segments.
[The first fix](G8-map-outgrows-its-share.md) let the map borrow, but nothing kept the segments for it. The store notices a full map after 500 ms.
By then guests and cleaning had taken all but about six, and the map got one of those every 500 ms. The page log of 0.5.0 only made the map larger.

**Fix.** The map reserves from the same free segments as everything else, and before it needs them: [the design](../map-reserve.md).
A store whose map may need more than it can lend is nearly full, which also covers a raw device. A full map gets up to 32 reserved segments at once.

**Cost.** Each checkpoint lists the map's directory and calls `statvfs`, on the map's thread. While the map's file system has too little space,
the store is nearly full earlier, by at most the 1/16 that it could already lend, and guests may be paced until cleaning has freed the reserve.
If that makes it nearly full, it writes a checkpoint every 500 ms, to notice new space. No format changes.

**Limit.** The reserve follows measurements. If another writer takes the file system's space between two checkpoints, the map gets only
the segments that are still free, and writes may wait until that space is returned. A store that is already full of live data builds no reserve.

**Tests.** `MapReserveTest.*`, the seeded `GrowingMapTest.EveryCompactionGetsItsSpace` and `RocksDbTablesTest.UpdateMeasuresTheHeadroom`.
Without the reserve, 9 of the first 10 seeds fail, and the map gets at most 3 segments. With it, 40 of 40 pass; 8 are in the suite.
The expected failure `MapBorrowsTheSpaceThatAnotherWriterHasTaken` shows the limit.

**Wrong guess.** The first version of the seeded test waited for each write while the map was frozen, and one seed hung. An accepted
write may wait for a checkpoint, so timers now release the map.
