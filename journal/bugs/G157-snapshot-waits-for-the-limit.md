# G157: `snapshot create` failed while a closed connection's writes waited for the I/O limit

- **Found by** an independent model tester of P28's fix.
- **Cause:** since that fix, a cut waits for the writes of closed connections, and it has 2 s. At 100 IOPS, 500 writes take 5 s. An online export waits in the same way.
- **Fix:** while a cut or an export waits for them, they pass ahead of the limits, as in a migration's pause. They are charged, and [A14's bound](A14-ring-stops-lift-the-limit.md)
  applies. A disconnection alone expedites nothing, and neither does a destination's read, so no guest can cause it.
- **Limit:** that bound holds four full queues. A fifth closed connection waits, if each has met a snapshot and the limits have covered none.
- **Tests:** `test_snapshot_does_not_wait_for_the_io_limit_of_a_closed_connection`, `ExpeditesLaterRequestsUntilItsCallerStops`.
