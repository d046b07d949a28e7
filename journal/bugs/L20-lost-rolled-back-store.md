# L20: a lost, rolled-back store was readmitted without --force

Found by an independent model tester of the guards.

**Symptom.** After one start with an empty disk, an old snapshot counted as an intact lost store, and served overwritten data.

**Cause.** A loss erased the store's watermark, and an unknown id was taken for intact.

**Fix.** A host's watermark keeps the entries of its last 16 lost stores. A store without an entry is unverified, and needs `--force`.

**Cost.** So does a store that a recovery did not see and whose label was unreadable, or that 0.4.0 declared lost.

**Test.** `StoreIdentityTest.LostStoreThatWasRolledBackIsReadmittedOnlyWithForce`.
