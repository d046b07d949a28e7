# P2: the source fenced a running destination that was late at etcd

**Found by** an independent model tester of the pause.

**Cause.** After 2 s without a record, the source claimed an epoch to find out what had happened.

**Fix.** It first asks the destination, for up to 1 s. If that serves, the source records it as the successor,
without a new epoch.

**Tests.** `OwnerChangeTest.SourceDoesNotFenceADirectSuccessorThatCannotReachEtcd`.

The first version asked after 1 s, and so fenced a destination that was still opening on a loaded machine.
