# W43: a failed `prepare-migration` cancelled its successful repetition

**Found by** an independent model tester of the core.

**Cause.** The first swap was resent until etcd returned. Being late, it was then cancelled, and the cancellation
cleared whichever successor it found.

**Fix.** The swap is not resent after its deadline, and a cancellation names its successor.

**Test.** `DelayedCommandTest.FailedPreparationDoesNotCancelALaterOne`.
