# L27: a resumed source took the volume from a destination that had written

**Found by** an independent model tester of the protocol, with three successive partitions.

**Cause.** `may_claim` was still set from the migration that had once brought the volume to the source. An abort that
failed therefore became a takeover.

**Fix.** A new preparation clears it. The flag now means only that the source has released; a takeover from a silent
source has its own condition (W4), which an abort never meets.

**Tests.** `ResumedGuestTest.SourceThatWasOnceADestinationDoesNotTakeOverFromAWriter`.
