# The simulated operator declared the last intact copy of a write lost

- **Found by** CI: seed 48882 reported `fewer than three copies after a record change`.
- **Symptom:** sequences 17 to 20 were acknowledged by hosts 0, 1 and 3. Host 3 was rolled back, host 0 was wiped, and etcd lost its data with the watermarks.
  The operator ran `metadata recover --lost host0,host1`, and the takeover ended the epoch at 16. Host 1 returned, reported its lost writes, and was replaced.
- **Cause:** the takeover waited for hosts 0 and 1, as it must, until the placement service abandoned them because of `--lost`. That is the
  [documented](../../docs/recovery.md) effect, with the [documented](../../docs/guarantees.md#a-takeover-waits) risk, and it was a third loss.
  The simulator limits its faults to two losses, but drew the hosts for `--lost` without regard to them. The checker was right that writes were lost.
- **Fix:** the operator starts the absent hosts before a recovery if some committed write is only on them, on damaged stores and on the store with the
  undetected rollback. No checker is relaxed and no random number is drawn, so only seeds that meet this condition change their schedules.
- **Not changed:** `--lost` for a host that will return can lose writes beside an undetected rollback. Making only `host remove` end the wait would prevent that,
  but changes a released command.
- **Test:** `OperatorDoesNotDeclareTheLastCopiesOfARolledBackWriteLost`.
