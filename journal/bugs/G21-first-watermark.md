# G21: after a recovery, one full file system stopped its whole host

Recorded after a simulator seed had formatted an intact store; reproduced by an independent model tester of the store.

**Symptom.** The host did not start. A store that was unreadable instead was declared lost.

**Cause.** A store's id was known only once it had opened, so the first watermark after a recovery had to wait or omit it.

**Fix.** The label has the id. The first watermark lists such a store as missing, with boot count zero, which proves
nothing about its origin. It rejoins by itself. A full store whose label is from an earlier release still delays its host.

**Test.** `StoreSetTest.FirstWatermarkListsAStoreThatDoesNotOpen`.

**Later.** Under an absent mount the label is unreadable too, so the first watermark omitted the store, and the host reported it as lost.
In one of 50,000 seeds, a takeover then gave up the only copy of an acknowledged write: the second holder was wiped, and the third rolled back.
The first watermark after a recovery now waits for the mount. Test: `FirstWatermarkAfterARecoveryWaitsForAnAbsentMount`.

**More tests:** `StoreThatWasUnreadableDuringTheRecoveryRejoins`.
