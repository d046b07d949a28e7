# G24: discards stopped beside another writer

**Found by** an independent model tester of the store. On a full file system to which another file was still appended,
discards stopped after a few thousand.

**Cause.** The other writer took the space of each table that the map deleted, so the map's reserve ran out. The store then
deallocated all its reserved segments for the map, the other writer took those too, and the log entered a hole.

**Fix.** The reserve grows again right after each deletion, by whatever fits. While the map waits, the reserve takes up to
8 MiB of a deallocated segment. The log keeps two segments.

**Cost.** Up to 8 MiB for each store. A writer that takes all free space within microseconds can still starve the map;
discards then last for three more segments. That is open: on a loaded machine, the tester's workload stalled in 2 of 4 runs.

**Reuse of map files** was examined, and not built. RocksDB finds a table's footer by the file's size, and shrinking a reused file frees its end for the other writer.
So the lengths would have to be stored elsewhere, in a format that 0.5.0 cannot read.

**Tests.** `SegmentPoolTest.FullMapLeavesSegmentsToTheLog`. The reserve's part was checked only with the tester's workload.
`test_competing_writer.py` is an expected failure for the open part. It depends on timing, and showed the stall on XFS, but not on ext4 or tmpfs.
