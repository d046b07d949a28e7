# K13: a `detach` raced its owner's restart, and an abort a second preparation

- **Found by** the [audit](../promise-audit.md) of 0.3.0, by reading.
- **Symptom:** the detach failed for no lasting reason. The abort reported a switchover that had not begun.
- **Cause:** a host refuses a request that was decided for another epoch or preparation, and the leader passed that refusal on.
- **Fix:** dae88d8e, which 0.5.0 has; only the audit still said "Not fixed". The leader reads the record again. It repeats the detach while the attachment is
  the same, and the abort names the later preparation.
- **Tests:** `DelayedCommandTest.DetachThatTheRestartedOwnerRefusesIsRepeated` and `AbortNamesThePreparationThatOvertookIt`. Each fails without its rule.
  The older `DetachOutlastsARestartOfTheOwner` does not reach the refusal.
