# W90, G77, G78: three finds of the simulator

**Found by** simulator seeds 65020, 21550 and 30650. None was reproduced on real processes, and none loses data.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| W90 | A `volume limit` took effect after its command had failed. | The owner resent an unanswered swap after the deadline. A resize has the same path. | The swap expires, as that of a preparation does. | `LimitIsNotResentOnceItsCommandHasFailed` |
| G77 | A recovery restored a deleted volume that could be neither attached nor deleted. | Three hosts had replicas, and three had deletion markers. The takeover waited for the latter, and `delete --force` counted all as writable. | The deletion proceeds if a recovery has sealed the opened epoch, the takeover is blocked, and three hosts report markers of counted members. Nothing can then serve the volume. | Only the seed |
| G78 | A recovery refused its own cluster's backup. | No store had a cluster id yet. The emptied etcd had accepted a creation before its freeze, and became the reference. | An etcd without a cluster id and without stores is no reference. | `VolumeThatOnlyAnEmptiedEtcdListsIdentifiesNoCluster` |

**Cost.** A refused deletion or salvage of such a volume asks its members once more.

**Rejected for G77.** The recovery could take three markers for the volume's deletion, but 0.4.0 can
[leave them on a live volume](L66-omitted-volume-deletes-itself.md).
