# P48: the real-time budget ignored a reduction of the daemon's cores

- **Found by** an independent model tester.
- **Symptom:** confined from four cores to one while it ran, a daemon used 72 to 94% of that core at real-time priority, instead of half.
- **Cause:** each thread counted its cores once, at its start.
- **Fix:** it counts them at each charge.
- **Test:** `ThreadPriorityTest.ThreadThatFillsItsOnlyCoreLosesAndRegainsRealTimePriority`, which now confines the thread after its start.
