# W8: a resumed source got I/O errors if the switchover was a takeover

**Found by** an independent model tester of the protocol.

**Cause.** Only a source that had released the volume itself recognized the resume.

**Fix.** Any guest that was paused as the owner asks for the volume back. If it resumes while the owner still believes
that it serves, the request counts when the epoch ends without a lease renewal from after the resume. It also waits for
a takeover that has not recorded its predecessor yet.

**Tests.** `ResumedGuestTest.VolumeReturnsAfterATakeover`,
`ResumedGuestTest.VolumeReturnsIfTheGuestResumesBeforeTheSourceLearnsOfTheTakeover`.
