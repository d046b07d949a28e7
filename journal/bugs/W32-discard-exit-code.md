# W32: discard-store failed after it had formatted the store

Found by an independent model tester of the store.

**Symptom.** Exit code 1 with "has changed its state".

**Cause.** The path named a damaged store and its missing id. Formatting the first declared the second lost.

**Fix.** Discarding a missing store that is already lost succeeds once etcd has recorded that. No cost.

**Test.** `test_forced_discard_of_a_damaged_store_reports_success`.
