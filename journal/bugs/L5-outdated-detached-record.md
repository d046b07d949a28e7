# L5: an outdated detached record outranked the true one

**Found by** an independent model tester of the operator's data tools.

**Symptom.** A recovery ran while all hosts with the current record were down. After their return, the last writes
read as old data, or a repeated recovery deleted every replica.

**Cause.** The rebuild raised `opened_epoch` of a detached record to the new generation. That record then won every
comparison, overwrote the true one on returning stores, and closed an epoch that it did not know.

**Fix.** `opened_epoch` is never raised; a detached record ranks as open without that. A record that is not
[proven](L7-unproven-records.md) keeps its source's rank, is stored by no replica, and yields no tombstone. Nor does a
replica that is ahead of every listed one get a tombstone, which protects it from a record that 0.4.0 has raised.

**Cost.** None beyond that of L7.

**Tests.** `test_outdated_detached_record_does_not_outrank_the_current_one`, and the L5 cases of `PartialRebuildTest`.

**More tests:** `UnprovenRecordDeletesNothingAndKeepsItsRank`, `DetachedRecordKeepsItsOpenedEpoch`,
`ReplicaAheadOfEveryMemberGetsNoTombstone`.
