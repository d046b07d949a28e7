# L55: a reload repeated an NBD write over a later zeroing

**Found by** an independent model tester of the protocol. A client zeroed a block that an unfinished write of 32 MiB had already changed.

**Cause.** The next daemon repeats an unanswered request whole. Zeroing has its own queue, so it finished before the rest of the write.

**Fix.** A zeroing waits for a write whose appended parts it overlaps.

**Remains.** It still passes a write that waits for space, because the discard may be what frees it. A request can also pass the
read that completes an unaligned write's partial block. Both need each request's committed parts in the restart state.

**Tests.** `test_nbd_unfinished_writes.py`, with an expected failure for the full cluster.
