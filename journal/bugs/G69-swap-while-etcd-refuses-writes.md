# G69, G70: a member stopped counting for as long as etcd refused writes

**Found by** an independent model tester of the core. Version 0.4.0 has both.

**Symptom.** After the next fault, writes waited although three members were reachable. One of them had been away briefly, during a `NOSPACE`
alarm (G69), or for the replacement delay, during an etcd outage (G70).

**Cause.** The owner stops counting a member before the swap that excludes or removes it, and must not count it again until that swap's outcome is known.
An exclusion took a successful read for proof that etcd works. A removal had no check, and a leader without etcd still requests one.

**Fix.** Both first send a put whose condition never holds, which etcd refuses under an alarm. A removal suspends its member only once that has
succeeded, and checks its request again then.

**Correction,** found by an independent model tester of the fix. The probe first ran within the removal's timeout of 2 s, so no removal finished
while etcd took 1 s to answer the owner (`DrainFinishesWhileEtcdAnswersTheOwnerSlowly`).

**Cost.** One more etcd transaction for each removal. An exclusion's read became such a transaction. While etcd took 1.1 s to answer, a volume that
migrated every 5 s was not drained in 90 s; 0.4.0 drained it in 7 s.

**Limit.** If etcd fails between the probe and the swap's reply, the member still does not count until etcd returns, because the swap may have been applied.
`MemberCountsAgainIfEtcdFailsBetweenProbeAndSwap` is its expected failure.

**Tests.** `FailedMemberIsNotExcludedWhileEtcdRefusesWrites` and `MemberCountsAgainIfEtcdIsDownOrRefusesWrites`.

**Since 0.5.0.** The limit is part of the contract; see [witnesses](../witnesses.md#g69). With two spares, one more failure no longer delays writes.

**More tests:** `VolumeServesWithoutTwoMembersAndEtcd`, `QuorumSurvivesAnotherFailureIfEtcdFailsBetweenProbeAndSwap`.
