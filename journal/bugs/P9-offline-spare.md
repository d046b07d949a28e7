# P9: an offline spare got no substitute

**Found by** the faults at 600 hosts, and diagnosed by an independent model tester of the migration pause.

**Symptom.** A spare's host had died earlier. When a rack with a full member was then cut off, a write waited 3.6 s.

**Cause.** A spare counted until the replacement delay had passed, although replacing it copies nothing.

**Fix.** A spare that is offline for 5 s without a maintenance grant gets a substitute. The write-up also suggested planning
stalled volumes while many hosts fail. That was not done: it would add spares on dead hosts, which a takeover must then await.

**Test.** `SpareTest.OfflineSpareGetsASubstituteBeforeTheReplacementDelay`.
