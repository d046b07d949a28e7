# W85: a member that 0.4.0 had stopped during a takeover reported lost writes

**Found by** reading the fix of N2, and reproduced with the real programs.

**Symptom.** A member answered a seal, and was paused before the epoch opened. On resuming it stored the new epoch's writes, and was killed
before the heartbeat with that epoch's record. After its upgrade, `status` reported `writes_lost` for it, although no write was lost.
The reproduction pauses etcd between the claim and the opening; without that, the record arrives too early.

**Cause.** Version 0.4.0 stores no `commit_epoch`, so the commit point was attributed to the stored record's epoch, and exceeded that epoch's end.

**Fix.** `load_record()` raises `commit_epoch` to the latest epoch that has a tail. This version stores at least that value with each
append, so only data of 0.4.0 is affected. It costs nothing.

**Limit.** A member of 0.4.0 that learnt the commit point from a read, and has no tail of that epoch, would still be reported. That was not reproduced.

**Test.** `StoredRecordTest.WritesOfALaterEpochThanTheStoredRecordAreNotLost`.
