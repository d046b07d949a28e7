# G186: a forced deletion, a removal and the recovery waited for each other

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the loss of etcd and three hosts, one unproven volume with a snapshot could not be deleted. `host remove` waited for it. No snapshot could be deleted, and no host fenced.

**Cause.** The deletion is refused while `may_lack_volumes` is set. A recovery cleared that only for finished removals, and a removal finishes only once no volume names its host.

**Fix.** The recovery also gives up a host whose removal has begun: if the host was down then and has not returned, does not answer the survey, and etcd has lost nothing. That is the declaration
on which takeovers abandon members. A finished removal says no more about the volumes that a recovery has omitted, since it waits only for those in etcd.

**Rejected.** `--force` could skip the check for an unproven volume. A salvage would then suffice to delete a parent whose clones are on hosts that nobody has given up.

**The model** is unchanged. `dependents.pml` has no `may_lack_volumes`: its recovery finds any subset of the clones, and the digest alone protects the parent.

**Tests.** `test_unproven_volume_with_a_snapshot_is_deleted_while_its_hosts_are_being_removed`. `HostThatIsDeclaredLostCountsAsRemoved` has the mutations `declared_loss_needs_intact_etcd` and
`removal_needs_declared_loss`. `ParentStaysProtectedAfterTheHostsOfItsCloneAreDeclaredLost` runs the rule under the simulator's checkers.
