# W109: `volume delete` passes its check without an answer

**Found by** the audit of the promises (K2), and reproduced by an independent model tester of combined mechanisms.

**Symptom.** etcd was rolled back to before all members of a parent were replaced. Its deletion succeeded, and a recovery brought the volume back.

**Cause.** The check for lost snapshots passed once all calls had ended, however they had ended.

**Fix.** Without `--force`, all members but two must answer. A member that was never created counts, since it has stored no change. One with a deletion marker does not, and
freezes the metadata. The proof of `snapshot delete` was rejected here: it needs three hosts, so a cluster of three could delete nothing with one host down.

**Cost.** With three silent members the command is refused after 10 s. It used to delete the record, and fail after 10 s.

**A regression.** At first the command failed at once while the members' daemons restarted. A change must begin within 4.5 s of its request, so the client
repeats the refused request (`test_deletion_waits_for_members_that_restart`).

**Test.** `DeletionNeedsTheAnswersOfItsMembers`, with the mutation `deletion_needs_answers`.
