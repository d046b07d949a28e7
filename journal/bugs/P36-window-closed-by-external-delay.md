# P36: a delay that a volume did not cause closed its window

**Found by** model developers, in a drain on separate machines with stolen CPU time. Databases with 2,000 to 5,000 writes/s fell seconds behind.

**Cause**, inferred from the code and reproduced in a model: above a latency of 20 ms, the fair share's window fell to 16 writes for each round trip.

**Fix.** The window grows again if the smallest one has the same latency. [The delay window](../delay-window.md) has the figures, and what remains.
The drain was not repeated.

**Tests.** `FairShareTest.KeepsADatabaseRateAtAHighLatencyThatItDoesNotCause`, `DelaysADatabaseByLessThanItsLatency`, `ProbesTogetherAtASlowBottleneck`.
