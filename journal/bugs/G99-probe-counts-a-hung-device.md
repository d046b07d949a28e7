# G99: a migration succeeded to a host that could not serve the volume

- **Found by** an independent model tester, on four hosts: one member's device hung, and the destination could not reach another member. The first write waited without end.
- **Cause:** the destination's probe was a keepalive, which a daemon answers whatever its device does.
- **Fix:** the probe is the new method `check store`, which fails if the store is failed, unresponsive, closed or lost. It touches no device, so the pause is unchanged.
  A host of 0.5.0 lacks the method, and counts as before. The gate of `attach --force` uses the same probe, but still counts a lost store, for which no seal waits.
- **Limit:** a store is unresponsive 5 s after its first hung request. Until then it counts, like one that hangs just after the release.
- **Tests:** `MigrationDoesNotCountAMemberWhoseDeviceHangs`, `SwitchoverDoesNotCountADeviceThatHangsAfterThePreparation`; the mutation `probe_checks_the_device`.

## Other designs

Commit bcc625f5 made the probe omit members that the owner has excluded, and was reverted. Another independent model tester showed
that a prepared destination keeps the record of its preparation, so its exclusions become outdated:

- **G169:** one host reboots around the preparation, and another before the switchover. The pause took 2 s, and without etcd it did not end. That is likelier than G99.
  `SwitchoverCountsAMemberThatWasReadmittedAfterThePreparation` covers it.
- **G170:** a device that hangs after the preparation still counted.

| Not built | Why |
|---|---|
| The source's answer carries its current exclusions | An exclusion needs etcd, and a silent source has no answer. The store itself knows earlier. |
| A synced write in the probe | It adds one to an unprepared pause, and ten a second to each member of a prepared volume. |
