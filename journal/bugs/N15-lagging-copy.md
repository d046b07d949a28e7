# N15: a store was formatted on the strength of an older copy

Admitted by docs/devices.md, and listed by a model reviewer of the promises.

**Symptom.** Three disks were restored from snapshots of different ages. Readmitting the oldest had the newer ones formatted.

**Cause.** The check counted answers. That proves that the members hold every write only if none of them has lost any.

**Fix.** The answers must also reach the highest sequence that the store or the record knows to be committed, and a
copy with a gap does not count alone. Requiring two full copies was rejected: two damaged stores would wait for each
other, although the loss of two disks must heal. No cost.

**Test.** `StoreIdentityTest.StoreIsKeptIfTheOnlyOtherCopyIsOlder`.
