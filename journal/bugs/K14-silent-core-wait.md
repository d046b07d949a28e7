# K14: `core_wait` could stay silent beside one process on a reserved core

- **Found by** the maintainers, whose test of it failed at times and was changed to eight processes.
- **Symptom:** one process competed for a reserved core, and `remora status` showed no condition.
- **Cause:** the condition needed a wait of 5% of the time, although 1% sets the p99.
- **Fix:** on a reserved core, 1% suffices. Shared cores keep 5%, because some waits are normal there.
- **Tests:** `CoreWaitMonitorTest.ReportsAShorterWaitForAReservedCore`, which fails with the fix reverted. `test_status_reports_a_thread_that_shares_its_reserved_core` has one process again, and passed
  40 of 40 runs. The waits were 14 to 41% in the 20 that printed them, so those runs did not reproduce the silent case.
