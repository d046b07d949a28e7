# G41: with a slow etcd, every attach failed

**Found by** an independent model tester of the fixes. It was a regression from L19's fix.

**Symptom.** With a round trip of 0.6 s to etcd, `volume attach` failed with "the command expired before it began".

**Cause.** A check of `RestoreDetector` took two sequential calls, and is valid for 250 ms from its start. A later reply
waited for the running check and then for a second one: about four round trips for each transaction.

**Fix.** The two calls are concurrent, and a late reply starts its check at once. The validity is unchanged.

**Cost.** Above a round trip of 250 ms, a transaction still takes two round trips, against one in 0.4.0, and a write
after 250 ms without a request takes three. Commands
therefore still expire at a lower latency than in 0.4.0.

**Test.** `ChecksALateReplyForARestoreInOneRoundTrip`.

**Rejected.** Counting the validity from the end of a check: a delayed response could span a restore.

The remainder is part of the contract: see the [review of the limits](../contract-limits.md).
