# G95, G96 and G97: the planner had states without a step

**Found by** two independent model testers.

| Id | Symptom | Cause |
|---|---|---|
| G95 | A volume with two copies and six spares was never repaired. | The limit of eight reachable members also blocked promotions. |
| G96 | A repair had no target, although the spare's host had an empty device. | That host could use only the spare's store, unless the spare was removed first. |
| G97 | Writes waited on three hosts that each had a full and an empty device. | A copy could move only to a host without one. |

**Common cause.** A removal needs three complete copies. Each of these steps waited for a removal, or for a host that only a removal frees.

**Fix.** No step toward three copies depends on a removal any more.

- A copy may go to any store without a member. The host may have a spare, a member that its full store has made unwritable, or the copy that is moving.
  That replaces the eviction of spares. The planner's counts are now counts of hosts.
- The limit of eight applies only to spares and zone moves. The last three of 15 entries are reserved for repairs, also against a migration's preparation.
- The balancer moves copies within a host. Such a move may overcommit its target, if less than its source was: in G97 the large copy has to move
  before a small one can take its place. Each move lowers the larger excess of the two stores, so the moves end.

**Why a repair finishes.** With fewer than three live copies and a store with room on a host without one, there is an addition. It becomes complete, or dies
after the replacement delay. With three complete copies, each surplus member can be removed, which makes room for the local copy.

**Cost.** A volume can have at most 12 members before a repair, not 15. No format changes.

**Tests.** `PlannerProgressTest` applies up to 59 random events, among them migrations, drains, grants, deaths, partitions, replaced devices and full stores.
It ends only the grants and partitions, and expects the goal whenever three domains have room. The older `PlannerConvergenceTest` healed every host first,
and its volume was empty, which is why it missed these. 4,000 seeds run in CI, and 150,000 passed once. `CopiesMoveBetweenTheStoresOfAHost` covers the balancer.

**Remains.** A volume whose repair targets keep dying reaches 15 members, and then needs a spare with room or a returning member. Removing a dead member
with only two complete copies would need a new proof that a takeover still finds every write.
