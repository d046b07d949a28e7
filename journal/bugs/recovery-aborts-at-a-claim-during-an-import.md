# A recovery aborts if members store a guest's claim beside an unfinished rollback

**Found by** the simulator's seed 62802. It has not been shown on the real programs.

**Symptom.** A rollback recorded its end in etcd, a forced attach followed, and etcd was rolled back before either command had succeeded. `metadata recover` failed a check in `apply_claim`.

**Cause.** The members had the record with `is_importing`, and the later claim. The recovery required that claim to succeed, but a guest cannot claim incomplete content.

**Fix.** The recovery ignores such a claim and keeps its fence, so the operator repeats the rollback. The claim does not prove that the content is complete: it may stem from a record before the rollback.

**Test.** `IgnoresAGuestClaimWhileTheStoredRecordIsImporting`.
