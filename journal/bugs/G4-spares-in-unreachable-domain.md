# G4: every new spare went to a rack that the owner could not reach

**Found by** an independent model tester of the migration pause.

**Symptom.** After a partition between two of three racks, a stalled volume got five spares in the unreachable rack, and
no write completed in 60 s.

**Cause.** The planner preferred a domain without a writable member, which was exactly the unreachable one.

**Fix.** Once a member is unreachable only from the owner, a spare goes first to a domain that the owner reaches. Domains
with such members come last.

**Cost.** During such a partition, new writes are on three hosts in two domains, even if a third was reachable.

**Tests.** The planner's scenario `StallAvoidsAPartitionedDomain` and the two after it.
