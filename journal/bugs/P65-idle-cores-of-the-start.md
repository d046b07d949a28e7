# P65: a daemon judged the load by the cores that it had at its start

- **Found by** an independent model tester, from reading, as the mistake of [P48](P48-budget-of-former-cores.md). It was not reproduced with a real daemon.
- **Symptom:** a daemon that is confined to busy cores while it runs still counts its former ones. While 75% of those are idle, it takes no real-time priority, however long its I/O threads wait.
- **Cause:** `IdleCoreMonitor` received its cores once.
- **Fix:** it receives the control thread's cores with each sample, and restarts its window when they change.
- **Test:** `IdleCoreMonitorTest.FollowsAChangeOfTheCores`. It covers the monitor, and not the call in `VolumeLoops`.
