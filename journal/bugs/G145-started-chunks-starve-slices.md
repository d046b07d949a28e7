# G145: concurrent exports timed out at a low copy rate

- **Found by** a model tester.
- **Cause:** a source's throttle served the newest slice of a started chunk first, so others could wait beyond their timeout. A repeated slice then joined the end of the queue.
- **Fix:** started chunks are served in order of arrival, and overtake no slice that has waited for 5 s.
- **The rest:** a slice still timed out if the whole queue took over 30 s. [G165's fix](G165-expired-slices-starve-catch-ups.md) applies to exports too. The original case was not rerun.
- **Test:** `CopyThrottleTest.StartedChunksDoNotStarveANewOne`.
