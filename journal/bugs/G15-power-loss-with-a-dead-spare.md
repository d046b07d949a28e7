# G15: after a power loss, three intact copies wait for a dead spare

**Found by** a model review of the recorded faults, and reproduced by an independent model tester of the protocol.

**Cause.** Restarted members are unconfirmed, so their answers do not rule out a write on the silent host.

**Not changed, because the wait is needed.** If one full member was late, the last write is on the other two and on the spare. If those two
are rolled back, the three answers equal those of a cluster that never had the write, and only the spare can tell the difference.
`host remove` ends the wait.

**Test.** `TakeoverScenarioTest.ThreeRestartedMembersDoNotOutvoteAnAbsentSpare` builds that state.

**Since 0.5.0** a crash of the daemons causes no wait, and after a power loss it has no timeout. See [restart evidence](../restart-evidence.md).
