# G20: a recovery passed its preview, and then stalled every guest

**Found by** an independent model tester of the operator's data tools.

**Symptom.** With one hung or full device, the seal failed after it had fenced all other hosts.

**Cause.** The survey's flush had nothing to write, so it succeeded without the device.

**Fix.** The survey rewrites one replica's label in each store that is in service. Other stores are exempt, because the
entry could lift a rolled-back one over its watermark.

**Cost.** One synced write for each store and survey, also in a dry run.

**Test.** `test_device_that_cannot_be_sealed_fails_the_recovery_before_the_seal`.

**Remains.** A fault between the survey and the end of the seal can still make guests wait ([N7](N7-failure-after-the-seal.md)).
