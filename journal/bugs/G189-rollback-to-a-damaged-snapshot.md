# G189: a rollback to a damaged snapshot overwrote an intact volume

**Found by** an independent model tester of the operator's tools.

**Symptom.** One block that only the snapshot had was damaged in all copies. The rollback overwrote the volume up to that block and failed. The volume stayed `importing`, and each repetition failed in the same way.

**Cause.** Nothing read the snapshot before the first write.

**Fix.** The owner first runs the rollback without its writes, as a part of the count that admits it. The record becomes `importing` only afterwards. So a snapshot or an ancestor that is offline
also leaves the volume unchanged. The error and the manual name the remedies.

**Rejected.** The command could read the snapshot itself, but then needs access to every host, and moves the data to its machine. Zeroing the block and finishing would be a wrong answer.

**Cost.** The snapshot's changed blocks are read twice. On a shared machine with three hosts, three alternating rollbacks of 256 MiB took 2.4, 1.9 and 1.9 s before, and 2.5, 2.8 and 3.2 s after.

**What remains.** A block can be damaged between the two passes. A volume that is `importing` already is not verified, and neither is one on a host of 0.5.0. The error then names the same remedies, except on that host.

**Test.** `test_rollback_to_a_damaged_snapshot_changes_nothing`.
