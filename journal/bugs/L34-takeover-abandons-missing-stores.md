# L34: a takeover abandoned two stores that were only missing

**Found by** an independent model tester of the operator's tools.

**Symptom.** All hosts crashed after a write. One returned with an undetected rollback, and two without their mounts.
After the replacement delay the volume served the older data, and kept it when both intact stores returned.

**Cause.** With two absent members, a takeover may stop waiting only if neither can return. That rule used
`MemberView::is_lost`, which means that the host can receive a new member. It also covers missing, unresponsive and failed stores.

**Fix.** The rule accepts only a store that its host no longer lists, or a host that an operator is removing.

**Cost.** Such a takeover now waits for the stores, or for `host discard-store`, which its wait reason names.

**Test.** `AbsentMemberTest.TakeoverWaitsForTwoMissingStoresAfterTheReplacementDelay`.
