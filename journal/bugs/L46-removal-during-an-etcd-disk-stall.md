# L46: a removal that etcd applied late deleted one of the last two copies

**Found by** an independent model tester of the fixes. etcd's disk stalled after it had received a removal, and two other
members failed. The drained host then deleted its intact copy.

**Cause.** [L41](L41-late-removal.md)'s deadline only stops resends, and a host deleted a replica on its tombstone alone.
A host that returned after its replacement did the same, whatever had happened to the other copies since.

**Fix.** The host first reads the record, and asks the members whether three of them hold everything that its replica
does. Until then it keeps the replica, and a salvage reads it. It is no member, so `min_durable_copies` omits it.

**Cost.** One etcd read and one probe of each member for a removal. A drain waits for that.

**Second fix.** A store without room for a second copy still deleted at once, so that the replica would not block the repair.
It now needs two hosts that confirm all of its data and later writes, a new member of the volume in its own store, and no
copy to another store. Those later writes have two full copies until the repair, so an unconditional wait is not safer for them.
Otherwise the repair waits for space or a host. A host also took an absent record for a deletion after a recovery had dropped
the tombstone; it now reads the tombstone again.

**Failed attempts.** The first check for room took the
replica's own size for that copy's, and an independent model tester of the fix blocked a repair by growing the volume.
The second counted written chunks, which deleted sparse replicas. Members now report their live bytes.

**Rejected.** etcd has no condition on time, and a second swap for the tombstone can be as late as the first. Listing the
member again races with its deletion, and a listed member with a deletion marker means that etcd has lost data.

**Tests.** `test_retained_replicas.py`, `RemovedReplicaIsKeptIfEtcdLacksTheRecordAndTheTombstone`.
`test_retained_replica_is_not_deleted_before_the_repair_ends` is the expected failure for the deletion that the second fix permits.

**Fixed in 0.5.0:** the repair [reuses the replica](../replica-reuse.md).

**More tests:** `test_late_tombstone_keeps_the_last_two_copies`.

**A test that stopped testing.** The integration test froze etcd's file system and timed the removal with sleeps. The owner
probes etcd before a removal, so the stall held the probe, no removal was sent, and the test skipped in every run. The
scenario `LateRemovalKeepsTheLastTwoCopies` replaces it: it delays the removal's swap itself, and asserts when it applies.
