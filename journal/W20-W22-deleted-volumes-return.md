# W20, W22: deleted volumes returned, and could take a live volume's name

**Found by** an independent model tester of the operator's data tools.

| Symptom | Cause | Fix | Test in `rebuild_test.cc` |
|---|---|---|---|
| A repeated recovery swapped two volumes' names. | The unfinished recovery's copy outranked the replicas', with the low revision of an empty etcd. | It no longer [outranks](L5-outdated-detached-record.md) them, and a rename in any copy is final. | `RepetitionOfAnUnfinishedRecoveryKeepsTheNames` |
| A volume returned from a host that had missed its deletion. | Any replica counted as a live volume. | A proven record lacks at most one removal, so deletion markers on two hosts show the volume's deletion. | `RemovesASingleDeletedMemberIfThreeOthersRemain` |
| It returned from a backup that predates its first attachment. | Markers were ignored for such a record. | They count. | `DeletionMarkerShowsThatABackupPredatesTheFirstAttachment` |
| It returned after three disk replacements. | The markers were gone. | etcd lacks the record, and has deleted a volume since the backup. | `LaterDeletionInEtcdOutranksABackupWhoseStoresWereReplaced` |
| The same with an empty etcd, as an unproven volume. | Replaced stores counted as unseen. | A volume that only a backup or a restored etcd lists is omitted if it was ever attached, and its hosts were all surveyed. | `BackupWhoseStoresWereReplacedRevivesNoVolume`, `RestoredEtcdWhoseStoresWereReplacedKeepsOnlyUnattachedVolumes` |

**Cost.** None.

**Remains.** `volume delete` returns once etcd has the deletion. If etcd is lost before two hosts act on it, the volume
returns with its data.
The same holds for a resize or a limit (W23), and without a time bound for a volume that was never
attached, which no host knows. Only etcd had the change, so no recovery can find it. The commands would have to wait
for the hosts, and so fail while those are down; that was not attempted.
