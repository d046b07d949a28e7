# G94: a store's start was quadratic in its replicas

- **Found by** an independent model tester.
- **Symptom:** with 6,400 replicas a reload took 18 s, of which one iteration of the store's thread took 12 s.
- **Cause:** each task of the control thread ended with a summary of all replicas, and a start runs one task for each replica. So does each tombstone.
- **Fix:** the tasks that finish in one iteration share a summary. Tasks accumulate while one is made, so the batches grow with its cost.
- **Test:** `StoreHandleTest.TasksThatFinishTogetherShareOneSummary`.
