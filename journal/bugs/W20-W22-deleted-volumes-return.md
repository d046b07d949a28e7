# W20, W22: deleted volumes returned, and could take a live volume's name

**Found by** an independent model tester of the operator's data tools.

| Symptom | Cause | Fix | Test in `rebuild_test.cc` |
|---|---|---|---|
| A repeated recovery swapped two volumes' names. | The unfinished recovery's copy outranked the replicas', with the low revision of an empty etcd. | It no longer [outranks](L5-outdated-detached-record.md) them, and a rename in any copy is final. | `RepetitionOfAnUnfinishedRecoveryKeepsTheNames` |
| A volume returned from a host that had missed its deletion. | Any replica counted as a live volume. | A proven record lacks at most one removal, so deletion markers on two hosts show the volume's deletion. | `RemovesASingleDeletedMemberIfThreeOthersRemain` |
| It returned from a backup that predates its first attachment. | Markers were ignored for such a record. | They count. | `DeletionMarkerShowsThatABackupPredatesTheFirstAttachment` |
| It returned after three disk replacements. | The markers were gone. | etcd lacks the record, and has deleted a volume since the backup. | `LaterDeletionInEtcdOutranksABackupWhoseStoresWereReplaced` |
| The same with an empty etcd, as an unproven volume. | Replaced stores counted as unseen. | A volume that only a backup or a restored etcd lists is omitted if it was ever attached, and its hosts were all surveyed. | `BackupWhoseStoresWereReplacedRevivesNoVolume`, `RestoredEtcdWhoseStoresWereReplacedKeepsOnlyUnattachedVolumes` |

## W22, W23: only etcd had the change

**Cause.** `volume delete`, `resize` and `limit` returned once etcd had the change, so a recovery undid it if etcd was lost
before the hosts acted. No host ever learned of a change to a volume that was never attached.

**Fix.** The placement service asks each member's store to apply etcd's record durably. The store reads the record itself,
so a delayed request changes nothing else, and it deletes data only for a tombstone. A volume that was never attached gets
empty replicas, or deletion markers. The command waits for three hosts if they answer, and needs two. It then reads etcd
again, because a recovery may have taken its inventories meanwhile.

**Cost.** Two etcd reads and one sync more. With fewer than two hosts, the command fails after 10 s and says that the change
is in effect, but not on the hosts.

**Limits.** `delete --force` needs no host. A host of 0.4.0 counts without storing a resize, a limit, or a marker for an absent
replica. A recovery that lacks the confirming hosts can still undo the change.

**Tests.** `test_changes_before_recovery.py`, `PowerLossAfterACommandDoesNotUndoIt`, and each simulated recovery that has all stores.

**More tests:** `test_command_fails_while_only_etcd_has_its_change`, `test_recovery_keeps_an_acknowledged_change`.

**More tests:** `DeletionMarkersDoNotDeleteAnUnprovenVolume`.
