# L29: a failed discard-store formatted the store later

Found by an independent model tester who followed earlier leads.

**Symptom.** A paused host ran `discard-store --force` 20 s after the command had failed.

**Cause.** The request had no deadline.

**Fix.** Both store commands carry the deadline that changes of owner have. Also, a format that is cancelled because etcd
answered late no longer makes the next boot take a lost store for rolled back, which needs fewer copies. No cost.

**Test.** `StoreIdentityTest.DiscardThatHasFailedDoesNotRunLater`.
