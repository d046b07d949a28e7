# P11: a takeover waited 200 ms for an excluded member

**Found by** an independent model tester of the pause.

**Cause.** The wait for stragglers counted every member that had not answered.

**Fix.** It omits excluded ones.

**Tests.** `OwnerWaitTest.TakeoverDoesNotWaitForAnExcludedMember`.
