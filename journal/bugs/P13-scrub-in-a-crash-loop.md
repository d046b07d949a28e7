# P13: the scrub made no progress in a crash loop

**Found by** an independent model tester, who killed a daemon every 6 s. A corrupt block stayed for three periods.

**Cause.** Only checkpoints save the position, and an idle store has none. Also, each run began with a segment's whole
share of the period, 20 minutes in a small store, so shorter runs scrubbed nothing.

**Fix.** The scrub requests a checkpoint whenever its progress in this run has grown by a quarter, and starts at a random
phase. The position advances only after a segment is verified. Drawing a new random number for the phase failed two store
tests, one because it changed that test's random sequence; the phase now comes from the previous run's nonce.

**Cost.** About 60 more checkpoints in the first week of a large store's run.

**Test.** `CrashLoopTest.ScrubMarksBlock`.
