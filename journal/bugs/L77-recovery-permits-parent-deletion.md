# L77: a recovery that does not know a clone's hosts lets its parent be deleted

**Found by** an independent model tester of combined mechanisms.

**Symptom.** After a power cut that lost etcd's data, the clone's zone stayed down. A recovery without a backup reported no absent host, and `snapshot delete` succeeded.

**Cause.** The only guard, `may_lack_volumes`, counts known hosts, and hosts keep their list of hosts in memory. The simulator always gave its recovery that list.

**Fix.** The recovery compares each snapshot's [digest of dependents](../snapshot-dependents.md) with the clones that it has found. A difference prevents the deletion.

**Cost.** If clones were being created or deleted when etcd lost its data, their parent's deletion can need a further recovery with `--accept-unproven`.

**Tests.** `ParentStaysProtectedAfterARecoveryThatKnowsNoHostOfItsClone` with the mutation `recovery_marks_missing_dependents`, and `DependentsRebuildTest`.
