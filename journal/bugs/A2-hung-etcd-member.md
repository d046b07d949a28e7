# A2: an etcd member with a hung disk stops a daemon's watches

**Found by** an independent model tester of crashes and hangs.

**Symptom.** With the disk of one follower frozen, a revoked certificate stayed valid and repairs stopped. Nothing was logged.

**Cause.** A watch relied on gRPC's keepalives and on `hasleader`. The member passed both, but applied no entry.

**Fix.** Every 5 s, the client sends one linearizable read to each member that serves one of its watches. That read waits
until the member has applied the leader's commit index. If it fails there and succeeds on another member, the watches resume
on that one. A failure alone moves nothing, because new streams and snapshots would add to an overload of the whole cluster.

**Cost.** With several endpoints, about one read per daemon every 5 s. A watch can be stale for about 8 s.

**Test.** `EtcdProbeTest.WatchLeavesAMemberThatAppliesNoChanges`.
