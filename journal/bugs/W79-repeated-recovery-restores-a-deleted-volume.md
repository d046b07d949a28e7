# W79: a repeated recovery restored a deleted volume

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a volume that was never attached was deleted after a backup. The first `metadata recover --backup` reported it
  as deleted, and the second restored it, empty.
- **Cause:** no host had a trace of the volume. etcd's last deletion outranks a backup only within one generation, and the
  first recovery raised that.
- **Fix:** [W22's](W20-W22-deleted-volumes-return.md): `volume delete` leaves deletion markers for replicas that were never created.
- **Limit:** hosts of 0.4.0 write no such marker, nor do those that a `delete --force` does not reach.
- **Test:** `test_repeated_recovery_restores_no_deleted_volume`.
