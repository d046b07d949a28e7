# P38: daemons took real-time priority where it only hurts (partly fixed)

- **Found by** model developers, when they timed P19's fix.
- **Symptom:** `busy` had a p99 of 11 ms, and of seconds under steal. One host's peak of writes was a sixth lower.
- **Cause:** the switch counted short waits, which no guest causes, and a daemon without work decided by the idle share alone.
- **Fix:** only waits of 1 ms or more count, less the share that the hypervisor steals. A thread migrates when it has no work. [long-waits.md](../long-waits.md) has the figures.
- **Still open:** a backlog under a core or more of steal, and [the peak](../long-waits.md#why-the-peak-fell): a burst of waits at a load's start gives the priority. A fix cost latency, and was reverted.
  `IdleCoreMonitorTest.IgnoresTheWaitsAtTheStartOfALoad` is expected to fail.
- **Tests:** `LongWaitMeterTest`, `IdleCoreMonitorTest` and `ThreadPriorityTest.ThreadWithWorkPostponesItsMigrationForABoundedTime`.
