# L55: a reload repeated an NBD write over a later zeroing

**Found by** an independent model tester of the protocol. A client zeroed a block that an unfinished write of 32 MiB had already changed.

**Cause.** The next daemon repeated an unanswered request whole. A later request can finish first: zeroing has its own queue, and
any request passes the read for a partial block. vhost-user recorded its progress only in parts of 1 MiB.

**Fix.** A request of several records has a set of committed blocks. Both frontends put it in the restart state, and the next daemon
skips those blocks.

**First attempt.** A zeroing waits for a write whose appended parts it overlaps. That cannot apply to a write that waits for space,
because the discard may be what frees it.

**Cost.** One allocation for each such request.

**Open.** A crash passes no state on, nor does a stopping daemon of 0.4.0. A client that reconnects repeats the write whole, or
with vhost-user from its first unfinished part. NBD does not distinguish a resent write from a new one with the same data, which must take effect.
0.4.0 does not track the committed blocks, so its successor has nothing to skip.

**Tests.** `test_nbd_unfinished_writes.py`, `test_partly_committed_writes.py`.
`test_write_that_is_resent_after_a_crash_keeps_a_later_zeroing` and `test_upgrade_keeps_a_zeroing_inside_a_write_that_waits_for_space` are expected failures.

**Later.** A crash no longer causes this with vhost-user, and an NBD resend is a stated limit: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_zeroing_does_not_pass_the_write_that_it_overwrites`,
`test_unanswered_write_takes_effect_after_a_crash_only_if_the_client_resends_it`.
