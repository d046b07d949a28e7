# W82, W83: a recovery with all hosts undid a confirmed deletion

**Found by** an independent model tester of the fixes. Both are gaps in [W22's fix](W20-W22-deleted-volumes-return.md).

## W82: replicas of former members

- **Symptom:** two dead members had been replaced, and a third was down during the deletion. After a loss of etcd, the volume returned.
- **Cause:** deletion markers on two hosts count only if fewer than three replicas remain, and that included the former members'.
- **Fix:** the count omits a replica that the newest record does not list, if its own record is an earlier one of the same generation.
- **Limit:** a member that was removed before an earlier recovery still counts, because 0.4.0 may have
  [rebuilt an outdated record](L5-outdated-detached-record.md) that omits the current members.
- **Test:** `ReplicasOfFormerMembersDoNotUndoADeletion`.

## W83 (open): a confirming member that the surviving record lacks

- **Symptom:** one of three hosts is down, and another has a new disk. The new member confirms the deletion. After a loss
  of etcd, the volume returns in `incomplete_volumes`. A second `volume delete` removes it.
- **Cause:** only the absent host's record survives. It does not list the new member, so the recovery finds one marker.
- **Rejected without code:** counting every marker with the volume's id. A member's removal leaves the same marker, and one that is
  deleted late has a later revision than the record. One removal and one such marker would delete a live volume's last copy.
  A fix needs a marker that says that the volume was deleted, which changes the store's format.
- **Test:** `test_recovery_keeps_a_deletion_that_a_new_member_has_confirmed` is an expected failure.
