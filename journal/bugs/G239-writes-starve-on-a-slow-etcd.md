# G239: with over 4 s of etcd latency, a daemon's writes neither ran nor failed

- **Found by** an independent model tester.
- **Symptom:** at 5 s of latency, `volume create` and `volume prepare-migration` got no reply before the client's timeout of 120 s.
- **Cause:** a write waits for a restore check, and repeats one that took longer than a call can, because the process must have been paused. That bound was a constant 4 s. The fix of [K24](../power-cut.md) let calls take up to 12 s,
  so every check succeeded, and was repeated.
- **Fix:** a timer detects a pause of over 4 s itself, so a check may take as long as its calls.
- **Result:** at 5 s of latency, 15 concurrent commands each failed within 10 to 51 s (one run on a shared machine).
- **Open:** most of them say "the command expired before it began", and only `status` names etcd. `CommandOnASlowEtcdSucceedsOrNamesEtcd` is an expected failure.
- **W211:** the first fix used the check's own timeout as the bound. One slow reply raised that to 12 s, and a daemon that an independent model tester paused for 6 s wrote to a restored etcd before it froze the metadata.
- **Rejected:** a constant 13 s, or the timeout at the check's end, which a pause raises. Both accept a check from before a longer pause.
- **Tests:** `RestoreCheckTest.WritePassesACheckThatExceedsTheMinimumTimeout`. `WriteRepeatsARestoreCheckThatOutlastsItsTimeout` and `WriteRepeatsACheckAfterAPauseBelowTheCallTimeout` cover the pause.
