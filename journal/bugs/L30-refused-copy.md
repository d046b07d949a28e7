# L30: a refused copy passed the rollback check

Found by an independent model tester who followed earlier leads.

**Symptom.** Hosts that restarted from directories refused as copies served older data.

**Cause.** A copy recorded the new boot count before it was refused.

**Fix.** That of [L18](L18-old-copy.md): the refusal precedes the boot count. Opening the copy still writes a
checkpoint, because only an open store shows which of two is the later. No cost.

**Test.** `StoreSetTest.RefusedCopyIsLaterFoundRolledBack`.
