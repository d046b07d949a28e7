# G239: with over 4 s of etcd latency, a daemon's writes neither ran nor failed

- **Found by** an independent model tester.
- **Symptom:** at 5 s of latency, `volume create` and `volume prepare-migration` got no reply before the client's timeout of 120 s.
- **Cause:** a write waits for a restore check, and repeats one that took longer than a call can, because the process must have been paused. That bound was a constant 4 s. The fix of [K24](../power-cut.md) let calls take up to 12 s,
  so every check succeeded, and was repeated.
- **Fix:** the bound is the timeout that the check's own calls have. With a fast etcd it is unchanged.
- **Result:** at 5 s of latency, 15 concurrent commands each failed within 10 to 51 s (one run on a shared machine).
- **Open:** most of them say "the command expired before it began", and only `status` names etcd.
- **Rejected:** a constant 13 s, or the timeout at the check's end, which a pause raises. Both accept a check from before a longer pause.
- **Tests:** `RestoreCheckTest.WritePassesACheckThatExceedsTheMinimumTimeout`. `WriteRepeatsARestoreCheckThatOutlastsItsTimeout` covers the pause.
