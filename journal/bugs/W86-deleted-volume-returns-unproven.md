# W86: an old backup restored a deleted volume as unproven

- **Found by** an independent model tester of the fixes.
- **Symptom:** a backup, `volume delete` and a recovery are followed by two disk replacements. A recovery with that backup and without a third
  former member's host restores the volume as unproven, although etcd is intact. No data is lost.
- **Cause:** etcd's last deletion outranks a backup only within one generation, and the replaced disks have lost their markers.
- **Rejected without code:** trusting an intact etcd of a later generation. It also lacks each volume that a recovery has omitted, and does
  not record whether one has. A live volume would be reported as deleted.
- **Fix:** the transaction of `volume delete` also writes the volume's id and last revision to `deletions/SLOT`. A recovery that lacks
  at most two hosts rebuilds these keys from the [volume markers](W82-W83-confirmed-deletion-undone.md). A backup's volume is deleted if an
  intact etcd has such a key with a later revision, and no replica was found. So a key never deletes data.
- **Safety:** the volume may have returned since. A recovery that restores a volume deletes its key, and none trusts the keys of a backup or a restored etcd.
- **Cost:** at most 16,384 small keys in etcd and its backups. After a loss of etcd, writing them adds at most 128 transactions to the recovery.
- **Limits:** each later deletion overwrites the key with a probability of 1/16,384. A placement service of 0.4.0 writes none.
- **Tests:** `test_backup_of_an_earlier_generation_restores_no_deleted_volume`, `DeletedVolumeRebuildTest`.

In 0.5.0 a key counts like a marker: see [recorded deletions and generations](../recorded-deletions-and-generations.md).

**More tests:** `DeletionKeyOutranksOnlyAnEarlierBackupOfItsVolume`.

**Two hosts sufficed.** A model reviewer noted that a deletion, resize or limit succeeded once two hosts had stored it. With four or five members, a recovery
without those two proved the earlier record. The command now succeeds only on three hosts, or on members without which no record is proven; otherwise it reports
an unknown outcome. That costs a failure while only two of four or five members are up, when writes wait too. `delete --force` is exempt, since it must work with any number of hosts.
Beyond that, a recovery that lacks three hosts and etcd has no trace of the command. Tests: `LimitSucceedsOnlyIfEveryProofOfTheRecordShowsIt`, `DeletionSucceedsOnlyIfEveryProofOfTheRecordShowsIt`.
