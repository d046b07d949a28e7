# G99: a migration succeeds to a host that cannot serve the volume (open)

- **Found by** an independent model tester, on four hosts: one member's device hung, and the destination could not reach another member. The first write waited without end.
- **Cause:** the destination's probe is a keepalive, which a daemon answers whatever its device does.
- **Test:** the expected failure `BadLinkScenarioTest.MigrationDoesNotCountAMemberWhoseDeviceHangs`.

## A fix that was reverted

Commit bcc625f5 made the probe omit members that the owner has excluded, which happens about 5 s after a device hangs. Another independent model tester showed
that a prepared destination keeps the record of its preparation, so its exclusions become outdated:

- **G169:** one host reboots around the preparation, and another before the switchover. The pause took 2 s, and without etcd it did not end. That is likelier than G99.
  `SwitchoverCountsAMemberThatWasReadmittedAfterThePreparation` now covers it.
- **G170:** a device that hangs after the preparation still counted.

The source's answer to the background probe could carry its current exclusions, which needs no etcd. A synced write in the probe would add one to an unprepared pause,
and ten a second to each member of a prepared volume. Hosts of 0.5.0 would also refuse it.
