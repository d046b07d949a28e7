# L55: a reload repeated an NBD write over a later zeroing

**Found by** an independent model tester of the protocol. A client zeroed a block that an unfinished write of 32 MiB had already changed.

**Cause.** The next daemon repeated an unanswered request whole. A later request can finish first: zeroing has its own queue, and
any request passes the read for a partial block. vhost-user recorded its progress only in parts of 1 MiB.

**Fix.** A request of several records has a set of committed blocks. Both frontends put it in the restart state, and the next daemon
skips those blocks.

**First attempt.** A zeroing waits for a write whose appended parts it overlaps. That cannot apply to a write that waits for space,
because the discard may be what frees it.

**Cost.** One allocation for each such request.

**Limit.** A crash passes no state on, nor does a stopping daemon of 0.4.0. A client that reconnects repeats the write whole, or
with vhost-user from its first unfinished part.

**Tests.** `test_nbd_unfinished_writes.py`, `test_partly_committed_writes.py`.
