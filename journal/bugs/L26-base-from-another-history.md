# L26: `--base` accepts a file from another history

**Found by** reading, as a documented limit. An independent model tester of the backup tools reproduced it.

**Symptom.** After a rollback of all hosts and etcd, two attachments and an overwrite of one block, a base from before the
rollback was accepted. The restore had the writes that the rollback had removed.

**Cause.** A rollback reuses epochs and sequences, and the export compared only those and one block.

**Fix.** An export records the random id of the daemon that opened its epoch, which the volume record already has. No daemon
resumes an epoch, so the same epoch and id prove one history. Without that proof, `BaseComparison` checks the CRC32C of every
block that the overlay would omit against the base. That needs no new message or record field, and also decides about
bases of 0.4.0, which have no identity. A list of epoch ids in the record would avoid the comparison, but would have to grow
without bound, because a base may have any age.

A later pass of one export also builds on earlier sequences. It now fails if the record contradicts the previous pass.

**Limits.** Two rollbacks can still escape: one that restores the daemons' memory, and one during an export that misses two
further changes of owner.

**Cost.** The first incremental export after a change of epoch makes the members read the whole volume at the copy rate.

**Tests.** `BaseComparisonTest`, and the two rollback tests in `tests/integration/test_export_integrity.py`. `RandomExportTest`
shows that faults cause no false refusal.

**More tests:** `test_base_from_another_history_is_refused_once_its_sequences_are_reused`,
`test_export_fails_if_the_cluster_is_rolled_back_between_its_passes`.

**More tests:** `base_comparison_test.cc`.
