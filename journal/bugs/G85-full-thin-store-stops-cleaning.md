# G85: a thin store on a full file system stopped cleaning after a reload

**Found by** an independent model tester of the fixes. With half of each log garbage, writes waited indefinitely after a reload.

**Causes.**

1. A store started with the assumption that its file can grow. The cleaner then took reserved segments, or holes, as a replica's
   own destination, and closed it almost empty when the first reservation failed.
2. A relocator that took the last reserved segment abandoned its victim after one write, although the victim fitted.
3. Only an allocation or a checkpoint scheduled cleaning. A segment that the pool had reserved or prewritten did not.
4. A write to a hole was repeated indefinitely while the pool held the remaining space.

**Fix.** After a start, and after a full file system gains space, cleaning waits until the pool has reached its target or failed
(`GrowthState::kUnknown`). A relocator uses the remainder of its open destination. The pool schedules cleaning. While a write
fails with ENOSPC, the pool reserves nothing and deallocates one segment every 500 ms. It keeps two unless the write is synced.

**Cost.** Cleaning starts a few `fallocate` calls later. Another writer can take the segments that are deallocated for a blocked write.

**Tests.** `SmallPoolTest.*`, `SegmentPoolTest.FillOfAHoleGetsReservedSpace` and `SegmentPoolTest.BatchInAHoleGetsTheLastReservedSpace`.
The tester's workload stalled in 3 of 6 runs of 170 s before the fix, and in 0 of 8 after it.

**Open.** A store that starts without any reserved segment cannot clean until one segment's space is freed, or a discard empties a segment.
That follows if another writer takes the space during the start, or if the store stops while it cleans into its last segment.
A fix must reopen a partly written destination, whose end the checkpoint does not record; that was not attempted.
`SmallPoolTest.CleaningResumesWithoutAReservedSegment` is an expected failure.
