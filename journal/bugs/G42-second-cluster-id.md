# G42: the cluster refused its own returning hosts as foreign

- **Found by** an independent model tester of the fixes, and later by the simulator. It was a regression from L9's fix.
- **Symptom:** a recovery missed every store that had the cluster id, as during the upgrade from 0.4.0. Their hosts then
  exited with "the store belongs to cluster X, not to cluster Y".
- **Cause:** the other hosts drew a second id.
- **Fix:** the recovery writes `unsurveyed-stores/ID` for each unseen store that a volume or a host record lists. Store
  ids are random, so such a store belongs to the cluster, and adds its cluster id before it opens.
- **Rejected:** looking for the store's replicas in the records. That needs it open, which changes a foreign store.
- **Cost:** one empty key for each such store, which is never deleted.
- **Remains:** a store that nothing listed is accepted only once a listed one has added the id. Without opening it,
  nothing tells it from another cluster's store. `test_unlisted_store_returns_with_the_only_copy_of_the_cluster_id` is an expected failure.
- **Test:** `test_host_returns_with_the_only_copy_of_the_cluster_id`.

The remainder is fixed in 0.5.0: a recovery that finds no cluster id marks each unsurveyed host, whose stores may add theirs at its next start.
