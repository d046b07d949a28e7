# Zones: writes follow the VM too

## Problem

A write waits for two other hosts. After a move to a host that is 3 ms away, only the local copy followed, so every write paid 3 ms for ever.
The roofline after the move is the latency before it, once two other members are near.

## Options

| Option | Result |
|---|---|
| Infer distance from measured round trips | Rejected on paper. A congested link would move terabytes, and the operator could not predict what the loss of a hall costs. |
| Move only the spares, so that commits use two near spares | Rejected on paper. A spare is trimmed only when three full members have the write, so the far link would still carry every write. |
| A `zone` label, and a goal for each volume's members | Chosen. It only changes which additions and removals the planner proposes. The owner's rules for removing a member are unchanged. |

The planner replaces one member at a time, the local one first. An incoming member counts toward commits before it is filled, so writes
are fast once the second near copy has started. The price is three copies of the volume over the far link instead of one.

`spread` divides all five members, not only the three full ones. A commit may use a spare, so three members in one zone can be all copies of a write.

## What else assumed equal distances

- A member was marked slow at four times the fastest member's latency. Every far member would have been. Members are now compared within a zone,
  so a slow member that is alone in its zone is not marked.
- The hedge delay is at most 5 ms. Beyond that round trip, a volume with one near and one far remote copy also writes to a spare. This is unchanged.

## Measurements

`bench.real --rows none --scale 0.05 --write-rate 2000 --duration 8 --zone-round-trip MS`, on 8 cores of a machine that was busy with compilers.
One run each, so only the medians and the large differences mean anything. The floor's p99 was 0.2 to 0.27 ms.

| Round trip | Zones | Write p50 before; after, ms | p99 before; during; after, ms | Longest pause, ms |
|---|---|---|---|---|
| 3 ms | No | 0.54; 3.4 | 2.3; 83; 7.3 | 68 |
| 3 ms | Yes | 0.92; 2.2 | 6.2; 99; 12 | 24 |
| 5 ms | Yes | 0.48; 0.49 | 2.9; 60; 3.2 | 27 |

The phase `after` starts when the local copy is complete, so it can include the time until the others start. The p99 during the drain is bad in every
run. The likely cause is that copies saturate the link, which is a user-space process with an unbounded queue; that was not isolated.

The kernel had no `netem`. wirefilter between two pipes lost its framing under load, so the rig connects it to two VDE sockets.

## Separate machines

The question was whether, with a disk for each host and real round trips, the copy controller keeps the guest's p99, and whether writes recover after a move.
[feature-measurements.md](feature-measurements.md#a-move-to-another-zone) has the set-up and the result. Both hold for the p99, but the machines' own p99 of 13 to 15 ms would hide a small effect.

- The controller held every copy to a new host in the other zone at about 8 MiB/s, the eighth of `copy_rate_min` that it leaves an overloaded device. A first move of 1 GiB was therefore 60% local after 70 s,
  and I repeated it with 96 MiB. A drain of 1 GiB within the zone took 41 s. I did not find out why it saw an overload; the noisy baseline is my guess.
- The write p50 was 3.6 ms before the move and 6.4 ms over the 60 s after it, of which 22 s had far members. Seconds have no p50 in the output, so I cannot say whether it recovered.
- No device was loaded to 80%.
- Two `volume verify` commands that overlapped the replacement of copies named only two hosts. I assume that the third was removed meanwhile.
