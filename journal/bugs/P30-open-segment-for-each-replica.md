# P30: a thin store kept a segment for each replica

- **Found by** an independent model tester.
- **Symptom:** 200 MiB in 100 volumes occupied 867 to 1,151 MiB long after the last write.
- **Cause:** cleaning and fills opened a segment for each replica, and closed it only when space was low. An open segment is neither garbage nor free.
- **Fix:** in a thin store, the cleaner moves the blocks of replicas below four segments into the shared one. A fill's segment of such a replica is closed after one checkpoint without a write.
- **Rejected:** only closing idle segments, because cleaning them opens new ones. Sharing for fills too (commit "store: let a thin store's small replicas share an open segment (P30)"): every replica starts small, so `DeletionOfFilledReplicaNeedsNoCleaning` failed.
- **Cost:** a small replica's deletion may need cleaning to free its space. Preallocated stores are unchanged.
- **Test:** `CleanerTest.SmallReplicasKeepNoSegmentEach`.
