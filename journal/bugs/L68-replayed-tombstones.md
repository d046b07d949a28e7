# L68: a restored etcd's tombstones deleted a live volume

- **Found by** an independent model tester of [L67's fix](L67-superseded-tombstones.md). 0.4.0 has the bug too.
- **Symptom:** an etcd snapshot had the tombstones of an unfinished deletion. A recovery restored the volume, which was then used.
  When that snapshot was restored, the running daemons deleted every replica.
- **Cause:** their watches resumed, and delivered the snapshot's history as new events. Only a watch's first snapshot is checked against the generation.
- **Fix:** after a recovery, a host reads each tombstone before it acts. That read checks the generation. Before the first recovery no
  tombstone can have been undone. A new snapshot of the watch also replaces the tombstones that wait for a missing store.
- **Cost:** one etcd read for each deleted replica, once a recovery has run.
- **Tests:** `ReplayedTombstoneDeletesNothingAfterARecovery`, `TombstoneThatARecoveryHasDroppedDeletesNothingFromAReturningStore`.
