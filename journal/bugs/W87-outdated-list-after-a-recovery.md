# W87: `volume list` was outdated just after a recovery

- **Found by** an independent model tester of the fixes. Version 0.4.0 has it too.
- **Symptom:** for under 0.1 s after `metadata recover` had returned, the list omitted a recovered volume. In the simulator,
  `status` did too, and the check of `host fence` missed an unproven volume.
- **Cause:** the leader accepted commands as soon as it had found the new generation, although its watches had yet to deliver their snapshots.
- **Fix:** until they have, every command but a switchover fails as unavailable, which clients retry. So does a query during which
  the generation changes.
- **Cost:** after a recovery, commands wait for the snapshots.
- **Limit:** a leader that hears nothing from etcd during the whole recovery answers from its caches, as in any outage of etcd.
- **Tests:** `GenerationChangeTest`, `test_volume_list_is_current_when_the_recovery_returns`.

**More tests:** `generation_change_test.cc`.
