# W29: reads stayed remote after a hung device was replaced

**Found by** an independent model tester of the protocol: 0 of 199 reads were local, at a `locality` of 1.0.

**Cause.** The read router keeps its state by the member's bit. The new local member reused the bit of the hung one, and inherited its
lateness and its unanswered bytes.

**Fix.** A removal resets that state, detaches the requests that are still unanswered, and sends the reads that awaited them again.

**Test.** `DeviceIsolationTest.ReadsAreLocalOnceAHungDeviceIsReplaced`.
