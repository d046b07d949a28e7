# L65: after a reload, a repeated NBD write overwrote a later one

**Found by** an independent model tester of the core. A write had a sequence but no commit when the daemon was reloaded, and
two other connections were sending 32 MiB each. A client then read that write, overwrote it, and later read it again.

**Cause.** Reads wait only for the writes that are repeated before the owner serves. The next daemon admitted requests to the
volume's budget in the order of the connections, so the large writes took the share of the repeated one.

**Fix.** The restart state counts each connection's admitted requests. They bypass the budget, and the wait for a closed connection's writes.

**Correction,** found by an independent model tester of the fix. The headers of unread replies can exceed a connection's own limit, which
still delayed the write. It bypasses that limit too. The same tester found the bug with vhost-user, where other queues' new requests took the
connection's capacity. A queue now submits its recovered requests in one batch, within twice the limits.

**Second correction.** One vhost-user request can have 1 GiB, so its unsubmitted parts could take even twice the limits. A queue now decodes
all its recovered requests first, without their data. Each mutation among them blocks overlapping reads until it completes or its connection
closes. Only mutations get twice the limits, and they go first, so the blocked reads cannot take their capacity.

**Rejected.** Without any limit for recovered requests, a guest could make the daemon allocate 1 GiB for each queue. A barrier for new requests
would stop the discards that a full cluster needs, and a repeated read could still see the adopted write.

**Cost.** After a restart, a volume can use up to twice its budget until those requests complete. A vhost-user connection keeps the descriptors of
about 2,048 recovered requests at most. Reads wait for a recovered write after a reconnection too. That caused
[G88](G88-blocked-reads-deadlock.md).

**Open.**

- After a crash, the owner serves before the client reconnects, and cannot know whether it will. NBD does not identify a resent write at all.
- A stopping daemon of 0.4.0 passes no count on. The next one cannot treat all its input as admitted: that would lift the memory limit,
  and the wait for a closed connection's writes.
- From reading: a ring that QEMU has disabled for a stop recovers its requests only at that stop, which a second client could observe.

**Tests.** Those marked L65 in `test_nbd_unfinished_writes.py` and `vhost_user_blk/server_test.cc`, and `test_vhost_user_repeated_writes.py`.
`test_reconnection_after_a_crash_keeps_a_later_write` and `test_upgrade_repeats_a_write_ahead_of_those_that_exhaust_the_budget` are expected failures.

**Later.** A crash no longer causes this with vhost-user, and an NBD resend is a stated limit: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_reload_repeats_a_write_ahead_of_those_that_exhaust_the_budget`, `test_reload_repeats_a_write_behind_unread_replies`.

**More tests:** `RestartRepeatsWritesAheadOfAnotherQueuesBacklog`, `RecoveredWritesBlockReadsUntilTheyCompleteOrTheirConnectionCloses`.
