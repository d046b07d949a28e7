# W27: a crash erased damage marks

**Found by** an independent model tester of the guards. After a crash 3 s after a failed read, a block without any intact copy
counted as three copies.

**Cause.** Only checkpoints record the marks, and a mark waited up to 10 s for one.

**Fix.** A new mark starts a checkpoint at once. A crash inside that checkpoint still loses the mark until the next read or scrub.
A log entry would narrow that window further, but 0.4.0 would take an unknown entry for a damaged store.

**Test.** `BitRotTest.DamageMarkSurvivesACrashWithinTheCheckpointDelay`.
