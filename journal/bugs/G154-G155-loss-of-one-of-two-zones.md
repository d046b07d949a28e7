# G154 and G155: the loss of the other of two zones stopped a volume

**Found by** independent model testers of the fixes of [L79](L79-durability-ignores-ancestors.md) and [L80](L80-one-domain-acknowledges.md).
Both need three of a volume's listed members in the lost zone.

| Id | Symptom | Cause |
|---|---|---|
| G154 | A `follow` volume with a clone in the other zone stopped with that zone. | Two zones tie for the fifth member. While the moved copy was surplus, both spares left the guest's zone, and nothing brought one back. |
| G155 | A `spread` volume never finished a takeover after the loss. | Its writes waited for a second zone, so the planner added spares there, on hosts whose polls had not timed out yet. An owner that could not commit excluded nobody, so the next takeover awaited three hosts. |

**Fixes.**

- The third member of a zone costs more outside the home zone. With three zones or more no zone has three, so nothing moves there.
- A spare for a second domain or zone goes only to a host that has answered a poll which was sent after the stall was seen.
- That does not cover a partition, or a zone that fails host by host. So an owner with three streaming hosts also excludes failed members once three possible witnesses have failed.
  With two it still does not, so that their return needs no etcd.

**Wrong guess.** The first version counted only the failed members that were not excluded yet. An excluded member can still be a witness, so the last spare stayed
counted, and the takeover still waited. Only the test with a partition on real hosts showed that.

**Cost.** With two zones, a guest's move to the other zone can move one spare. A spare for a second zone comes about 0.7 s later.

**Remains.** The owner must live for 2 s after the third failure, to record the exclusion (the expected failure `OwnerRestartsJustAfterTheLossOfItsOtherDomains`). A shorter delay only narrows that.
A takeover without three members needs the same change of the witnesses' quorum as the rest of L80.

**Tests.** `GuestsZoneGetsThreeOfFiveSpreadMembers`, the goal of `PlannerConvergenceTest`, `test_parent_survives_the_loss_of_the_zone_of_its_clone`;
`SpareInAnotherZoneNeedsAReportSinceTheStall`, `OwnerThatReachesOneDomainExcludesTheOtherMembers`, `test_spread_volume_restarts_after_*`.
