# G145: concurrent exports timed out at a low copy rate

- **Found by** a tester.
- **Cause:** a source's throttle served the newest slice of a started chunk first, so others could wait beyond their timeout. A repeated slice then joined the end of the queue.
- **Fix:** started chunks are served in order of arrival, and overtake no slice that has waited for 5 s.
- **What remains:** a slice still times out if the whole queue takes over 30 s, which is 240 slices at 1 MiB/s, or those of 15 exports from one store. The original case was not rerun.
- **Test:** `CopyThrottleTest.StartedChunksDoNotStarveANewOne`.
