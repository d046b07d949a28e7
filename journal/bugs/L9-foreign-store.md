# L9: another cluster's store was formatted

Found by an independent model tester of the store and by a model reviewer.

**Symptom.** A directory from another cluster's host of the same name was formatted within seconds, or entered service
if its boot count was higher.

**Cause.** A store named only its host. An id that the watermark lacked counted as lost, and a volume that etcd lacked as deleted.

**Fix.** A random cluster id is in etcd and in each directory's label, and is compared before the store is opened. A
format needs a watermark that lists the store, or a matching id. So does service without a watermark, for which a
record that lists one of its replicas, or a recovery that included it, also suffices.

| Option | Why not |
|---|---|
| Derive the id from the authority | It changes in a rotation. |
| Create it at the first start | After a loss of etcd, one host with empty directories would found a new cluster, which refuses all other stores instead of freezing. It is created with the first replica. |
| Keep it in the generation's key | The rollback checks rely on that key being older than every watermark. |
| Keep it in the superblock | It is needed most when `log` is absent or unreadable. |

The first version created the id whenever it was absent. A simulator seed emptied etcd during the first attach, and the
recovery found two clusters. The creation now also requires the host's watermark.

**Cost.** One etcd watch for each host. A store that 0.4.0 declared lost, or that is damaged before 0.4.1 has opened
it, waits for an operator.

**Tests.** `test_store_identity.py`, `ClusterIdentityTest`.

**More tests:** `test_store_of_another_cluster_is_refused_unchanged`, `test_foreign_store_without_a_cluster_id_is_kept`.

**More tests:** `NoClusterIdIsCreatedInAnEmptiedEtcd`, `StoreOfAnotherClusterIsRefusedAlthoughEtcdIsEmpty`.
