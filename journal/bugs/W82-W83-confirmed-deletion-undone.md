# W82, W83: a recovery with all hosts undid a confirmed deletion

**Found by** an independent model tester of the fixes. Both are gaps in [W22's fix](W20-W22-deleted-volumes-return.md).

## W82: replicas of former members

- **Symptom:** two dead members had been replaced, and a third was down during the deletion. After a loss of etcd, the volume returned.
- **Cause:** deletion markers on two hosts count only if fewer than three replicas remain, and that included the former members'.
- **Fix:** the count omits a replica that the newest record does not list, if its own record is an earlier one of the same generation.
- **Limit:** a member that was removed before an earlier recovery still counts, because 0.4.0 may have
  [rebuilt an outdated record](L5-outdated-detached-record.md) that omits the current members.
- **Test:** `ReplicasOfFormerMembersDoNotUndoADeletion`.

## W83: a confirming member that the surviving record lacks

- **Symptom:** one of three hosts is down, and another has a new disk. The new member confirms the deletion. After a loss
  of etcd, the volume returns in `incomplete_volumes`. A second `volume delete` removes it.
- **Cause:** only the absent host's record survives. It does not list the new member, so the recovery finds one marker.
- **Rejected without code:** counting every marker with the volume's id. A member's removal leaves the same marker, and one that is
  deleted late has a later revision than the record. One removal and one such marker would delete a live volume's last copy.
- **Fix:** a host that confirms a deletion also writes a *volume marker*: the deletion marker of an empty replica whose id is the volume's.
  Only the request of `volume delete` writes one, after the host has found the record absent. The store's format is unchanged.
  Such a host counts among the two that show a deletion, whether the record lists it or not.
- **Safety:** a recovery that lacked the markers may have restored the volume. So a marker counts only if its revision exceeds that of every
  record and claim found, and as before only if the record is proven and fewer than three copies can remain.
- **Cost:** a second marker row in each store for each deleted volume, in the same sync. An inventory lists the newest 1,024 of each store.
- **Limits:** hosts of 0.4.0 write no volume marker. The volume still returns if three members of the surviving record have a replica or an
  unsurveyed store, replaced ones included. That rule stays, because a recovery can repeat a generation's number, which defeats the comparison of revisions.
- **Tests:** `test_recovery_keeps_a_deletion_that_a_new_member_has_confirmed`, `DeletedVolumeRebuildTest`,
  `RestartDeletesTheReplicaOfAnUnfinishedVolumeMarker`. `VolumeReturnsIfTwoMembersOfItsRecordHaveLostTheirStores` is an expected failure.

Fixed in 0.5.0 by [recorded deletions and generations](../recorded-deletions-and-generations.md), which replace the count of copies.
