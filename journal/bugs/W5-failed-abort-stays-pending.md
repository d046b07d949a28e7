# W5: a failed abort stayed pending

**Found by** independent model testers of the protocol and of recorded histories. It took the volume 30 s later, or
logged 22,000 refusals in a minute and blocked a drain.

**Cause.** The owner had recorded the abort, and only its reply was lost. The source renewed it without a deadline, and
a refused renewal left it in the record.

**Fix.** The owner keeps the command's deadline, and withdraws the abort at that time or when it refuses it. A restarted
owner's takeover already drops a recorded abort, so the deadline need not be stored.

**Tests.** `FailedHandoverTest.FailedAbort*`, `ResumedGuestTest.RefusedRenewalEndsTheAbort`.

**More tests:** `FailedAbortLeavesTheVolumeWithTheDestination`, `FailedAbortEndsOnceTheDestinationHasWritten`.
