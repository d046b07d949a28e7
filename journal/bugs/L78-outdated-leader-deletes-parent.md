# L78: a placement instance that has missed the upgrade deletes a clone's parent

**Found by** an independent model tester of combined mechanisms.

**Symptom.** An instance of 0.4.1 became the leader of a 0.5.0 cluster. Its `volume delete` knew no snapshots, and the hosts destroyed the parent.

**Cause.** The wire format separates the daemons' versions, but nothing in etcd did, and members obeyed every tombstone.

**Fix.** A current instance's claim [occupies the old election key for good](../snapshot-dependents.md#the-election). Members with dependents also refuse an old tombstone.

**Cost.** A new etcd key. The first upgraded instance takes the leadership at once, and instances of 0.5.0 no longer serve as standbys.

**Tests.** `OutdatedInstanceIsDeposedAndNeverFindsItsKeyVacant`, `MembersKeepTheParentOfAnOldCloneThatAnOldLeaderDeletes` with their four mutations, and
`test_stored_clone_protects_its_parent_from_an_unchecked_deletion` on the cluster that 0.5.0 has stored.
