# G8: the map outgrew its 3%

**Found by** an independent model tester of the store. With one block in each chunk, writes stopped in preallocated stores
that had 97% of 512 MiB and were 75% full.

**Cause.** Such a map is large: in a store of 409 MiB, samples reached 13.8 MiB. A compaction needs space for its output,
and waits for it without end, so no checkpoint can be written.

**Partial fix.** The first start leaves the map 6% of the capacity plus 18 MiB, up to 1 GiB, if that is more than 3%.

**Cost.** A new store below 34 GiB can have less of its file system.

**Not fixed.** Existing stores keep their size, and a larger store that is full of isolated blocks may still need more than
3%. Requiring 6% everywhere would refuse documented configurations. Lending free segments of a preallocated file to the map
would remove the cause, but needs a durable record of the holes; it was not built.

**Tests.** `test_small_store_must_leave_space_for_a_sparse_map`, and the expected failure
`test_discard_resumes_a_preallocated_store_whose_map_is_full`.
