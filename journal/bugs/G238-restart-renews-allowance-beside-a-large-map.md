# G238: a restart renewed the allowances of a store that only its map made nearly full (rest of G105)

- **Found by** an independent model tester, from reading. Confirmed by a unit test.
- **Symptom:** in such a preallocated store, a copy that had exceeded its allowance got a new one at each restart.
- **Cause:** the map's headroom is measured at the end of a checkpoint. The first checkpoint after a start therefore saw a store with space, and ended every allowance.
- **Fix:** no allowance ends before the second checkpoint has begun.
- **Test:** `AllowanceTest.RestartDoesNotRenewItInAStoreThatItsMapLimits`.
