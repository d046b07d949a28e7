# P3: a switchover during the source's reload paused for 1.1 s

**Found by** an independent model tester of the pause.

**Cause.** Any error from the source started a takeover, which waits for leases.

**Fix.** The destination repeats a request that fails at once, for up to 1 s. Carrying the released lease through the
source's claim was rejected: it helps only between that claim and the opening of its epoch.

**Cost.** With a source whose daemon has exited for good, the pause is 2.1 s instead of 1.1 s. With a silent one it is
3.1 s, as before.

**Tests.** `OwnerWaitTest.SwitchoverDuringARestartOfTheSourceWaitsForNoLease`.
