# Reads of snapshots and ancestors

## Problem

An owner's reads were hedged, bounded in flight, and merged from spares. Snapshots, ancestors and exports had their own readers with none of that.
Testers showed a congestion collapse, periodic stalls, and unreadable data ([G106, P26, G108](bugs/G106-G108-P26-second-read-path.md), [G150](bugs/G150-writes-on-spares-were-unreadable.md)).

## What is shared

| Option | Why or why not |
|---|---|
| Read snapshots through `ReadRouter` | Not built. It depends on an epoch, a lease, a commit point and the links of a write stream, and its replies have no versions. Abstracting those would add indirection to every guest's read. |
| Share the rules | Kept. `HedgePolicy` and `MemberReadState` decide when to hedge, whom to avoid and how much may be in flight. `SliceMerger` replaces the owner's merge, and also serves snapshots and exports. Each reader keeps its own loop of attempts. |

## Hedging under overload

The first guess was that the owner's policy would do unchanged. But an owner reads locally, so its hedges go to idle members, while a clone's misses already load all three.
The policy hedges without a budget after 250 ms, so with a longer queue every read ran on every member.

G106's script: 1,024 reads in flight, on devices that serve 2,700 reads in the measured 45 s. One run each, on a shared machine.

| Design | Completed reads |
|---|---|
| Timeout of 3 s, no bound (the tester's runs) | 0 |
| No timeout, 4 MiB for each member, the owner's hedges (commit "snapshot: hedge to any member, as an owner does (rejected)") | 449 |
| The same, but a hedge goes only to a member whose oldest unanswered request has waited at most half as long | 2,673 |

A member's latest latency was considered as that measure, and not built: one fast reply, of a hole or a listing, would release a hedge for every queued read.
The bound and the removal of the timeout were not measured separately.

Attempts beyond a member's bound wait in a queue for that member, where a finished read is dropped. With one common bound, reads that only a hung member can answer
would block all others. A timer visits every pending request once for each hedge delay, which costs time in proportion to the guests' queue depths.

`bench.clones` with 128 MiB and 16 clones shows no change beyond its noise (three alternating runs, on tmpfs and four cores of a shared machine):

| Measure | Before | After |
|---|---|---|
| All guests at boot (MiB/s) | 505 (496 to 626) | 592 (527 to 673) |
| Read p50 with an empty cache (µs) | 305 (258 to 324) | 283 (260 to 379) |
| Read p99 with an empty cache (µs) | 2,023 (1,548 to 2,245) | 2,343 (1,221 to 2,900) |

## Spares

| Option | Why or why not |
|---|---|
| Only ask them last, as the tester suggested | A spare cannot answer a range of old and new blocks, nor a listing. A trim during its read could also yield zeros. |
| Only merge their slices, as an owner does | Each read then costs a request to every member. A slice also does not show that its member has lost writes, nor make it load a missed snapshot. |
| Ask them last, then merge the slices of the members that have answered as outdated | Kept. A trim cancels the member's reads, and the reply says so. A spare of 0.5.0 does not, so only its slices count. |

## Knowing the members without etcd

| Option | Why or why not |
|---|---|
| Pass the parents' members in the release | It shows nothing about the destination's links, and is outdated after the next move. |
| Watch each parent's record, or read it periodically | etcd's load would grow with hosts times images, and such a record grows with its snapshots. |
| Reload after any failed read | A clone without misses would learn nothing. In a command, the lookup also blocks the loop. |
| Probe each member every 10 s, and reload if one fails | Kept. Every move ends with a removal, so a healthy parent costs no etcd request. |
