# Recorded bug 30: a small store refused writes early

**Found by** the store's benchmark: open-loop writes into 256 MiB were refused at times, although the store was not nearly full.

**Cause.** Backpressure acts within two checkpoint intervals, 8 MiB of that store. One owner could have as much in flight.

**Fix.** While free segments are few, the append windows share at most 1/64 of the capacity.

**Cost.** Less data in flight on a small store that is cleaning. The benchmark itself was not run again.

**Test.** `SmallStoreCleanerTest.AcceptsOverwritesWithinTheAppendWindow`.
