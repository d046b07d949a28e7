# K8: after an unnoticed rollback of etcd, `volume delete` deleted an attached volume

**Found by** a model reviewer of the documented limits, who asked for a members' proof before every destructive command.

| Command | What the members must show |
|---|---|
| `snapshot delete`, `volume rollback` | The list of snapshots, by a quorum of witnesses |
| `attach`, a restore, a rollback's writes | A seal, which they refuse to an outdated claim |
| `host discard-store`, a trim, a removal | Current reports of other copies |
| `volume delete` | Only the version of the snapshots. This was the gap. |

**Symptom.** etcd returned to a state in which the volume was detached, while its guest's hosts could not reach etcd. `volume delete` removed the record without `--force`.

**Fix.** The same proof compares the member's opened epoch with the record. A member with a later one reads etcd, and freezes the metadata if that is still behind.
It also confirms no resize or limit of such a record.

**Limits.** `--force` overrides members that do not answer, by definition. A member of 0.5.0 reports no epoch. Commands that destroy nothing still act on the old record until the freeze.

**Tests.** `VolumeThatIsDetachedOnlyInARolledBackEtcdIsNotDeleted`; the mutation `deletion_proves_epoch`.
