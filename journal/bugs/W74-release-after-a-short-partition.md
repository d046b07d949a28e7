# W74: a destination without a client took the volume after a short partition

**Found by** an independent model tester, as a lead. An isolated destination's client sent a write and exited. The
partition ended within 2 s, and the running source lost its volume.

**Cause.** TCP retransmitted the request for the release before its [expiry](L45-write-of-a-disconnected-client.md).

**Fix.** When its last client disconnects, the destination resets the connection if the source's host has not acknowledged the request.

**Cost.** If only the acknowledgement was missing, the switchover becomes a takeover.

**Limit.** A request that has reached the source's host cannot be withdrawn, nor is one that was repeated after a failed connection.
`volume abort-migration` returns the volume then, as after any failed migration.

**Tests.** `test_source_keeps_the_volume_after_a_short_partition`, and the expected failure that follows it.

The limit is now [part of the contract](../command-tokens.md), and a test of what holds replaces the expected failure.
