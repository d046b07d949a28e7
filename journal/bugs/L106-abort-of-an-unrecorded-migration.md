# L106: `abort-migration` succeeds, and the destination keeps the volume

**Found by** an independent model tester.

**Symptom.** A volume migrated from A to B, and then without a preparation back to A, which could not reach etcd. `abort-migration` exited with 0 once A reached
etcd again, and the volume stayed on A.

**Cause.** The record still described the first migration, so the command asked A, its source, to take the volume back. A read the new record, found that it was the owner, and
answered as for a repeated command. That answer did not check which attachment the owner was.

**Fix.** The request names the attachment to return to, and the host refuses if another one is the owner. The placement service also refuses an abort while
it knows of a handover that the record lacks, which covers hosts of 0.5.0.

**Test.** `test_abort_of_an_unrecorded_return_migration_succeeds_only_if_it_moves_the_volume`.
