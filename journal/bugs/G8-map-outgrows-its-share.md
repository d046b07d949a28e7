# G8: the map outgrew its 3%

**Found by** an independent model tester of the store. With one block in each chunk, writes stopped in preallocated stores
that had 97% of 512 MiB and were 75% full.

**Cause.** Such a map is large: in a store of 409 MiB, samples reached 13.8 MiB. A compaction needs space for its output,
and waits for it without end, so no checkpoint can be written.

**Fix.** RocksDB's manifest is limited to 1/512 of a small store.
A store whose map waits for space deallocates free segments for it, up to 1/16 of the capacity. The next start finds
them with `SEEK_HOLE`. It allocates them again if the file system has space, and otherwise leaves them unused.

**Cost.** Lent segments reduce the capacity until a reload, also if another
writer filled the file system. 0.4.0 does not know the holes, and would wait for space when it writes there.

**Limit.** A store lends nothing once only four free segments remain for the log and cleaning, and a raw device has nothing to lend. [The second fix](G8-map-competes-for-free-segments.md) addresses both.

**Rejected.** A first fix required 6% plus 18 MiB of a new small store. It left out existing stores, and a model tester noticed that it
refused a configuration of 0.4.0 once the disk was replaced. Taking segments back while the store runs would
pause it again in each compaction.

**Tests.** `test_small_store_starts_with_the_capacity_that_earlier_releases_accepted`, `test_discard_resumes_a_preallocated_store_whose_map_is_full`,
`PreallocatedFileTest`.
