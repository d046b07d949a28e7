# G57: a recovery's host count outlasted `host remove`

- **Found by** an independent model tester of the fixes. It was a regression from L7's fix.
- **Symptom:** in a later recovery from a snapshot, one dead host made its volumes unproven.
- **Cause:** nothing lowers `Generation.min_host_count`, and it applied to every record.
- **Fix:** it applies only to records of an earlier generation, which that recovery left unproven or omitted. The data
  directories' counts cover the others.
- **Cost:** none.
- **Test:** `HostCountOfARecoveryDoesNotApplyToLaterRecords`.
