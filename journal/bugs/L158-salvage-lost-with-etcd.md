# L158: a loss of etcd lets a forced deletion destroy writes that its salvage lacks

- **Found by** an independent model reviewer, as a limit of [L149's fix](L149-L150-deletion-after-a-salvage.md) that had no report.
- **Symptom:** a volume is salvaged and deleted with `--force` while members with later writes are down. etcd then loses its data. After the recovery those members delete their replicas, instead of keeping and reporting them.
- **Cause:** three stores record the deletion, but only etcd and its backups record the salvage's end. A loss of etcd between the salvage and the deletion has the same effect, unless a backup has the salvage.
- **Open.** No fix was tried. The stores' deletion markers would need the salvage's end, which changes their format. Until then, repeat the salvage after a recovery that precedes the deletion.
- **Test:** `SalvageProtectsWritesAfterALossOfEtcd` is an expected failure.
