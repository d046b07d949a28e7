# G98, W113, P23, K40: a relocation leaves two complete copies

**Found by** independent model testers, in drains without faults on separate machines and on a link of 500 Mbit/s.

**Symptom.** After one latency spike during a relocation, a volume had two complete copies for up to an hour (K40). `copies pause` then stopped
its repair (G98), `status` reported a stuck copy that did not exist (W113), and a `spread` volume lost a zone's only copy (P23).

**Cause.** The owner stopped sending writes to a full member, to relieve its link. It still counted that member as complete, and the placement service did not.

**Fix.** [Shedding is deleted](../log-shedding.md#why-it-was-deleted). Every full and incoming member receives every write.

**Test.** `CongestedRelocationTest.ThreeCopiesStayComplete` and `DestinationReceivesEveryWriteAndTheRelease`.
