# L76: after an unnoticed rollback of etcd, a deletion destroys a live clone's parent

**Found by** the audit of the promises (K1), and reproduced by an independent model tester of combined mechanisms.

**Symptom.** etcd returned to a state with one of two clones, or with no snapshot. `volume delete` of the parent destroyed its replicas: in the first case after
the listed clone's deletion, in the second while the parent's hosts were paused.

**Cause.** Only a snapshot's first clone changed the record that members store. A deletion without listed snapshots took silence for permission. Members obeyed every tombstone.

**Fix.** Each clone changes a [digest](../snapshot-dependents.md) that three members store before the command succeeds, so the proof that precedes a deletion fails. A deletion
needs answers ([W109](W109-deletion-passes-without-answer.md)). Members refuse a tombstone that has not checked their digest, and a recovery undoes that deletion.

**Cost.** Each `volume clone` adds a proof, a swap and a confirmation of the parent's record, which concurrent commands share. Two fields in a snapshot, and one in a tombstone.
In three alternating runs on three cores of an overloaded machine, with stores on tmpfs, the median of 20 clones rose from 35–40 ms to 55–58 ms. 96 clones, 48 at a time, took
1.05–1.18 s before and 1.05–1.21 s after.

**Tests.** `ParentStaysProtectedAfterARollbackToItsFirstClone`, `SilentMembersKeepAParentThatAForcedDeletionHasOverlooked`,
`ReturningMemberObeysTheDeletionOfAFormerParent` and `model/dependents.pml`. The mutations are `clone_awaits_stored_dependent` and `member_keeps_dependents`.
Random seeds cannot find this bug: their etcd reports the restore at the first change of an outdated record.
