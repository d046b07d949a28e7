# L46: a removal that etcd applied late deleted one of the last two copies

**Found by** an independent model tester of the fixes. etcd's disk stalled after it had received a removal, and two other
members failed. The drained host then deleted its intact copy.

**Cause.** [L41](L41-late-removal.md)'s deadline only stops resends, and a host deleted a replica on its tombstone alone.
A host that returned after its replacement did the same, whatever had happened to the other copies since.

**Fix.** The host first reads the record, and asks the members whether three of them hold everything that its replica
does. Until then it keeps the replica, and a salvage reads it. It is no member, so `min_durable_copies` omits it.

**Cost.** One etcd read and one probe of each member for a removal. A drain waits for that. A store without room for a
second copy still deletes at once, because the replica would block the repair that it waits for. The first version took the
replica's own size for that copy's, and an independent model tester of the fix blocked a repair by growing the volume.
The second counted written chunks, which deleted sparse replicas. Members now report their live bytes.

**Rejected.** etcd has no condition on time, and a second swap for the tombstone can be as late as the first. Listing the
member again races with its deletion, and a listed member with a deletion marker means that etcd has lost data.

**Test.** `test_removal_that_etcd_applies_late_keeps_the_last_two_copies`.
