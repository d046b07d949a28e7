# L66: the hosts of an omitted volume deleted every copy

**Found by** an independent model tester of the fixes. It is a gap in the fixes of L6 and [W22](W20-W22-deleted-volumes-return.md).

**Symptom.** Two members' hosts were down during a rolling drain, and missed removals. A recovery without the volume's hosts
omitted it. Seconds after their return, all six replicas were deleted. In a variant, a repeated recovery deleted the last ones.

**Cause.** A member's removal leaves the same marker as the volume's deletion. An outdated member saw two such markers, deleted its
replica, and left a marker for a member that the newest record still listed. Two of those convinced the current members, or the recovery.

## Fix

**The orphan collector** uses markers only if etcd's last deletion follows the replica's record within one generation. A record leaves
etcd in two ways: by `volume delete`, or by a recovery, which starts a new generation. A replica's record of the current generation shows
that the last recovery did not omit the volume, so it was deleted. The markers now only guard against an undetected rollback of etcd.
A recovery that repeats a generation's number has another id, so the store freezes the metadata before it serves.

**The recovery** must also expect such markers from 0.4.0. `has_deletion_begun` now counts each member whose store was not surveyed as a
possible copy. The removals that such a member had missed needed three other complete members. A proven record lists them or their
replacements, so the count is at least three.

The other uses of markers delete no data. `has_nothing_to_recover` applies only if no replica was found, writes no tombstone, and the
collector keeps any replica that returns. `apply_last_removal` unlists one member whose replica is already gone.

## Cost and limits

- A host that missed a deletion and a recovery, and whose tombstone was lost, keeps the replica until a recovery surveys it.
- A deleted volume returns if three of its members have a replica or an unsurveyed store.
- A host that still runs 0.4.0 deletes by its own rule. If such hosts have deleted current copies, so that two members have markers and
  fewer than three remain, a recovery takes that for the volume's deletion.

**Rejected.** Writing no marker would let an empty replica take the member's id. `kLastDeletionKey` alone is no proof, because any other
volume's deletion raises it.

**Tests.** `test_markers_of_removed_members_delete_no_replica_of_an_omitted_volume`, `DeletionMarkersDoNotDeleteAVolumeWithThreePossibleCopies`.
`test_hosts_of_the_previous_release_keep_an_omitted_volume` is an expected failure for hosts of 0.4.0.

**Since [wire format 3](../wire-format-3.md),** no program of 0.4.0 joins a cluster, and the tests that ran one are deleted.
