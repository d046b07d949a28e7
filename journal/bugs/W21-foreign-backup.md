# W21: another cluster's backup renamed a live volume

Found by an independent model tester of backups.

**Symptom.** `metadata recover --backup` with another cluster's file gave a volume's name to one without replicas.

**Cause.** Nothing tied a backup to its cluster.

**Fix.** A backup includes the [cluster id](L9-foreign-store.md). The backup and every store with an id must be
connected to the other sources by a common cluster, store or volume id. That also covers backups of earlier releases.

**Cost.** A backup of an earlier release is refused once none of its stores and volumes exists.

**Tests.** `test_recovery_refuses_the_sources_of_another_cluster`, `ClusterIdentityTest`.

**More tests:** `BackupMustShareTheClusterIdOrAVolume`.
