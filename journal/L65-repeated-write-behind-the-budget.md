# L65: after a reload, a repeated NBD write overwrote a later one

**Found by** an independent model tester of the core. A write had a sequence but no commit when the daemon was reloaded, and
two other connections were sending 32 MiB each. A client then read that write, overwrote it, and later read it again.

**Cause.** Reads wait only for the writes that are repeated before the owner serves. The next daemon admitted requests to the
volume's budget in the order of the connections, so the large writes took the share of the repeated one.

**Fix.** The restart state counts each connection's admitted requests. They bypass the budget, and the wait for a closed connection's writes.

**Correction,** found by an independent model tester of the fix. The headers of unread replies can exceed a connection's own limit, which
still delayed the write. It bypasses that limit too. The same tester found the bug with vhost-user, where other queues' new requests took the
connection's capacity. A queue now submits its recovered requests in one batch, within twice the limits.

**Cost.** After a restart, a volume can use up to twice its budget until those requests complete.

**Limit.** A stopping daemon of 0.4.0 passes no count on. Recovered vhost-user requests beyond 32 MiB in total can still be late.

**Tests.** Those marked L65 in `test_nbd_unfinished_writes.py`, and `RestartRepeatsWritesAheadOfAnotherQueuesBacklog`.
