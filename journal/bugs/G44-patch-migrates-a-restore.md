# G44: `host patch` failed if a restore started on its host

**Found by** an independent model tester of the fix of G37.

**Cause.** The plan listed a transfer's attachment as a VM, so the cycle passed it to the migrate hook.

**Fix.** A plan moves no transfer, and the maintenance waits for its end.

**Test.** `MaintenancePlannerTest.MovesNoTransfer`.
