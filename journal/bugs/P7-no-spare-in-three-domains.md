# P7: with three domains, one slow disk slowed every write

- **Found by** an independent model tester of the migration pause.
- **Symptom:** with six hosts in three racks and one slow disk, the median write took 213 ms.
- **Cause:** a spare needed a fourth domain, or a stall. The placement service did not know of slow members.
- **Fix:** the owner reports a member that delays commits, and the planner then adds a spare, preferably in that member's domain.
- **Rejected:** a standing spare in a used domain. Late writes of a healthy cluster would be in two domains, and the hosts of
  a domain would share volumes, which splits the batches of a patch cycle.
- **Cost:** one field in the owner's report. Writes are slow until the mean latency of up to 10 s shows the fault. An owner
  of version 0.4.0 reports nothing.
- **Tests:** `SlowMemberGetsASpareInAClusterOfThreeDomains`, and the planner's scenarios.

**Since 0.5.0.** Two [standing spares](../witnesses.md#spares) have replaced this fix.

**More tests:** `SlowMemberDelaysNoWriteInAClusterOfThreeDomains`.
