# G9: a thin store on a full file system never cleaned

**Found by** an independent model tester of the store. Deleting a volume whose blocks shared segments with another's freed
nothing, so writes kept waiting.

**Cause.** The cleaner's pressure depended only on the capacity and on the ratio of garbage to live data.

**Fix.** A full file system is full pressure. While the file cannot grow, all replicas share one destination segment, only
reserved segments count as free, and each cleaned segment starts a checkpoint. A first version required two reserved
segments, and stayed stuck after discards had used one; one suffices.

**Cost.** Cleaning I/O while the file system is full.

**Test.** `SegmentPoolTest.FullFileSystemIsCleaned`.
