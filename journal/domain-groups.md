# Patching several racks together

## Problem

Hosts may go down together only if they share no volume. With members in any five of 45 racks, every two racks share about 2,500 volumes,
so a batch is one rack. A batch takes 38 minutes whatever its size, and 45 take 28 hours.

## Options

| Option | Racks at once | Cost |
|---|---|---|
| Three zones | 3, one of each | Free where zones exist: `host plan` already merges domains that share no volume. A VM that changes its zone moves all three copies. |
| Cells: each volume stays within 15 racks | 3 | The same without the name. Two thirds of unconstrained migrations would copy three replicas instead of one. |
| Classic copysets: fixed triples of hosts | Many hosts | A migration needs a copyset with its destination and both far copies, so nearly every one copies three replicas. A device's repair has few sources. |
| **Groups: a volume has at most one member in each three racks** | 3 | A migration copies one replica, as before. Chosen. |

Only the last keeps the product's main job unchanged, because it constrains which racks are *not* combined. The planner needs no new rule: a group
takes the place of its domains. The limits on copies stay with the rack, whose link they protect.

| Who defines the groups | Outcome |
|---|---|
| The leader, from a hash or the order of the names | Rejected. Hashes give uneven groups, a new rack would reorder them, and an upgrade would move 13% of the volumes unasked. |
| Each host's configuration | Rejected. One wrong host would split its rack over two groups, and two copies could then share that rack unnoticed. |
| A separator in the domain's name | Rejected. Released clusters may have such names, and `dc1/rack1` to `dc1/rack9` would become one domain. |
| **The placement service's configuration** | Chosen. No host restarts. Instances that disagree only move copies after a failover. |

## The chance of loss

Calculated, for 45 racks of 40 hosts with four devices each, and 250,000 volumes. Data is lost if all three copies fail before a repair.

| Failure | No groups | 15 groups |
|---|---|---|
| Three random devices: expected lost volumes, 250,000 / C(7200, 3) | 4.0e-6 | 4.0e-6 |
| Three random racks: chance that any volume is lost | 100% | 87%: 12,285 of 14,190 triples |
| Lost volumes in that case | 18 | 20 |
| The three racks of one group, as on one power feed | 18 | 0 |
| Volumes with an offline copy during a batch | 6.7% for 28 h | 20% for 9.4 h |

Each volume has a copy offline for three batches in either case, so the expected loss during a cycle is the same. It is concentrated in a third of the time.
Random placement uses few of the possible device triples, so restricting it by 13% does not change their number. Copysets would make a loss rarer and larger, with the same expectation.
