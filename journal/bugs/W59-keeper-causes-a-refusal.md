# W59: a guest that the keeper had carried was refused as stale

**Found by** an independent model tester of clients. The source's daemon crashed in the pre-copy, and the guest then started its driver.

**Cause.** The destination takes a request in a ring that was never served as proof of a reset without a backend. The keeper starts
rings and serves none.

**Fix.** A backend that enables a new ring writes to its first used element, which is not published yet.

**Test.** `GuestWhoseRingsOnlyTheKeeperHasStartedIsAccepted`.
