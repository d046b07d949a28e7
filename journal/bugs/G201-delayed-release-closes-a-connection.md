# G201: a delayed release thread closed a guest's connection

**Suspected after** a failure of `test_each_message_gets_one_reply_while_daemons_and_keepers_are_killed` in CI, whose client saw its connection
close. That run's daemon log was lost, so this cause is inferred.

**Cause.** The fixes of [A16](A16-lingering-socket.md) and [A17](A17-memory-tables-exhaust-address-space.md) release a client's descriptors and
mappings on another thread, and closed the connection if 512 were waiting. A client that restarts its rings in a loop reaches that
when the thread is delayed by a fraction of a second. A disconnection discards a migration's dirty log.

**Evidence.** 390 repetitions of the test on a loaded machine passed. With equal priorities, the queue once held 64 tasks in 100 runs.
With the test's processes at a higher priority than the load, as in CI, it reached 192 within 80 runs.

**Fix.** The session reads no further message while either queue is full. The bounds are unchanged.

**Tests.** `SessionReleaseTest`, which fails without the fix.
