# W86 (open): an old backup restores a deleted volume as unproven

- **Found by** an independent model tester of the fixes.
- **Symptom:** a backup, `volume delete` and a recovery are followed by two disk replacements. A recovery with that backup and without a third
  former member's host restores the volume as unproven, although etcd is intact. No data is lost.
- **Cause:** etcd's last deletion outranks a backup only within one generation, and the replaced disks have lost their markers.
- **Rejected without code:** trusting an intact etcd of a later generation. It also lacks each volume that a recovery has omitted, and does
  not record whether one has. A live volume would be reported as deleted.
- **Test:** `BackupOfAnEarlierGenerationRestoresADeletedVolumeAsUnproven` is an expected failure.
