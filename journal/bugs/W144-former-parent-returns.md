# W144: a recovery restores a former parent that was deleted while three members were down

**Found by** an independent model tester of [L76](L76-rollback-permits-parent-deletion.md)'s fix.

**Symptom.** A parent's clones, and then the parent, were deleted with `--force` while three of its members were down. etcd lost its data, and the recovery brought the parent back.

**Cause.** A recovery undoes a deletion that members with a digest of dependents have refused. It inferred the refusal from their lack of deletion markers, and members that were down lack them too.

**Fix.** The recovery applies the members' own rule: a deletion stands if it has checked their version of the list of snapshots, or a later one. The deletion's key has that version. A
volume marker has no room for it, so a second marker encodes it in its id. For deletions by 0.5.0, the inference stays.

| Rejected | Why |
|---|---|
| Undo the deletion only if a clone is found | The clone may be on hosts that the recovery does not know (L77). |
| Explain the digest by the ids of deleted volumes | Some subset of 64 random ids has any XOR. |

**Cost.** A second marker in three stores for a deleted volume that has had a snapshot. Version 0.5.0 takes it for a removed member's.

**Test.** `RecoveryKeepsTheForcedDeletionOfAFormerParent`.
