# G99: a migration succeeded to a host that could not serve the volume

- **Found by** an independent model tester, on four hosts: one member's device hung, and the destination could not reach another member. The first write waited without end.
- **Cause:** the destination's probe is a keepalive, which a daemon answers whatever its device does.
- **Fix:** the probe does not count excluded members. The owner excludes a member whose device hangs after about 5 s.
- **Limit:** a device that has hung for less than that still counts, like one that hangs just after the release. A synced write in the probe would close that, but would
  add one to an unprepared pause, and ten a second to each member of a prepared volume. Hosts of 0.5.0 would also refuse it.
- **Test:** `BadLinkScenarioTest.MigrationDoesNotCountAMemberWhoseDeviceHangs`.
