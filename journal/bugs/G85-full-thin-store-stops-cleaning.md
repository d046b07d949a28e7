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

**Without any reserved segment.** A store that started so could not clean until a segment's space was freed. That follows if another writer takes the space during the start,
or if the store stops while it cleans into its last segment. The cleaner now cleans **in place**: it writes to the garbage of other segments, which the [recycler](../recycling.md) provides
under its usual conditions. Blocks move only from the emptiest segment to the fullest ones, so it ends. It omits the blocks after a segment's last live one, which may be a hole.
Reopening the partly written destination would have needed its end in the checkpoint, and would not have helped beside another writer.
The tests are `CleaningResumesWithoutAReservedSegment` and `CleaningInPlaceSurvivesCrashes`.

**Open.** A store that does not recycle (`recycle_segments = false`, or formatted before 0.4.0) still needs one segment. `CleaningResumesWithoutAReservedSegmentOrRecycling` is an expected failure.
