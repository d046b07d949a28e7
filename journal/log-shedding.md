# Send three logs, not four, while the owner's link is congested

**Shedding has been deleted;** [the last section](#why-it-was-deleted) says why. The code is in the parent of the commit "owner: send every write to every copy".

## Problem

With an incoming member, the owner sends each write to three other hosts instead of two. A link at 80% then needs 120%, at any copy rate.
A spare that stands in for a late member has the same effect.

## Options

| Option | Outcome |
|---|---|
| Always three logs | Rejected: it [gained nothing](copy-rate.md#a-latency-budget) without congestion, and leaves two complete copies. |
| Only a gap at the incoming member | Rejected: closing the gap needs four logs again. |
| A gap before the switchover, and three logs after it, both only under congestion | Chosen. |

The stream treats the shed member like a spare. It is never complete, so no rule of commits or removals changes: its state is that of a slow
member with a gap. A simulator test destroyed both far copies while the source lacks the newest writes and the destination the oldest.

The first version compared remote latency with local latency, so a round trip of 10 ms counted as congestion. It now compares each copy with its own
minimum. It also had no end but the fill's, which `copies pause` can prevent.

## Measured

`bench.real --rows none --scale 0.15 --write-rate 6000` on 8 cores of a shared machine, with `LINK_QUEUE` set to 540 Mbit/s, which the guests load to 82%.
Single runs; the floor's p99 was 0.2 ms.

| Variant | Write p99 before; across the drain, ms | Copy, MiB/s |
|---|---|---|
| Four logs | 1,225; 10,805 | 7.6 |
| Shedding | 960; 7,281 | 7.0 |
| **Shedding, and no spare for a member that advances behind a congested link** | 55; 157 | 13 |

I expected the fourth log to be the problem. But the link was overloaded before the drain began: once one member was late, the spare took a third of the link,
so that member never caught up. Only 4,500 of 6,000 writes/s completed. A member now stays late under congestion only if it acknowledges nothing.

The target of 1.5 times is missed, at 2.9. Both rules act only at a queue of 8 ms, and a slice alone occupies this slow link for 2 ms.

## A bug that the scenario found

After a handover, no member has reported yet, so the new owner ordered its own fill as a repair for one heartbeat. That fill ignored `copies pause`, and
had a repair's latency tolerance just after the switchover. A full member now counts as complete, for the purpose only, until it has answered or failed.

## Limits

- While a full member is shed, only two copies are complete, and spares are not trimmed.
- It does not relieve a device: every member writes one log, whichever is shed.

## Why it was deleted

On 21 separate machines, a drain without faults shed a member 76 times. Each left a volume with two complete copies, and one slow member
then left one. Relocation must never lower the number of copies. Other components also disagreed about what a shed member is: the owner
counted it as complete, and the placement service as incomplete ([G98, W113 and P23](bugs/G98-shedding-leaves-two-copies.md)).

| Option | Outcome |
|---|---|
| Report a shed member to the placement service, and shed the one that will retire | Fixes the three symptoms, and still leaves two copies. Not built. |
| Shed only the incoming member | Not built. After the switchover that member is local, so it uses no link. Before it, the relief lasts only as long as the memory copy, and the gap is then copied over the same link. |
| **Send every write to every copy** | Chosen. |

The table above shows no run in which shedding alone restored a usable latency: that came from the rule for spares, which stays.

The cost: until the source's copy is removed, a moved volume sends three logs over its host's link instead of two. For the main job that is
246 MB/s instead of 164, of a link's 3,125. Guests that fill more than two thirds of their link are slower until the copy ends.
