# L67: an old backup's tombstones deleted a live volume

- **Found by** an independent model tester of the fixes. 0.4.0 has the bug too.
- **Symptom:** a backup had the tombstones of an unfinished deletion. A recovery without it restored the volume, which was then used.
  A later recovery with that backup deleted every replica.
- **Cause:** the rebuild took each tombstone as final, but a recovery that lacks it keeps the member.
- **Fix:** a tombstone is dropped if a record of a later generation, in etcd or on a replica, lists its member. An unsurveyed host may
  have such a record, so it gets only the tombstones of an intact etcd. Of two tombstones with one key, the newer one counts.
- **Cost:** such a host keeps a deleted volume's replica until a recovery surveys it. A volume that has returned needs another `volume delete`.
- **Tests:** `RecordOfALaterGenerationSupersedesATombstone`, `AbsentHostGetsOnlyTheTombstonesOfAnIntactEtcd`.
