# G55: a late release left a volume without an owner

**Found by** an independent model tester of the core. Packets from a destination were lost for 1.9 s, while its guest
started and exited. Afterwards no host served the volume, aborts failed, and dead members were not replaced.

**Cause.** The destination gave up and renewed its preparation. The source then executed the old request for the
release, whose reply nobody awaited. A request that waited for a quorum did the same, even after the source's guest had
resumed, because that check ran only on arrival. A destination also kept retrying after its guest had exited.

**Fix.** The request names its preparation's revision, and a renewal supersedes it. All checks run again whenever a
waiting request is retried. A destination retries only while a guest or a command waits.

**Test.** `FailedHandoverTest.ReleaseThatOutlastsARenewalIsRefused`.
