# Resizing a volume

## Problem

A replica has a fixed number of chunks, and its coverage is "these sequences in all chunks" plus
additions for ranges. A member that misses a resize can finish a fill of its old chunks, promote the
source's sequences to "all chunks", and so claim writes to chunks that it never copied.

## Options

| Option | Verdict |
|---|---|
| Every replica spans 16 TiB, and the size leaves the protocol | Simplest, and cheap: coverage and the map are sparse. But it breaks a rolling upgrade for every volume. A new target asks a 0.1.0 source for chunks that it refuses, so the fill never completes, and a 0.1.0 owner rejects coverage beyond its count. Rejected from the code, not built. |
| A resize record in the stream | Ordered with the writes, but a member that gets a gap misses it, so fills would still have to carry it. |
| Replicas grow, and both sides of a fill grow to the larger one first | Chosen. One log entry and two fields. |

The invariant: a replica that covers a sequence in any chunk spans that sequence's blocks. Then "all
chunks" is also true of chunks that it does not have yet, and growth changes no meaning, so it may
happen at any time. Only resized volumes need upgraded hosts.

The simulator's durability checker extends every replica to the largest size before it counts copies.
The mutation `fill_grows_target` removes the rule.

## Who swaps the record

The placement service could swap an attached volume's record itself: the owner's writer retries on a
conflict. But the owner would keep an old revision, and refuse member changes until its next swap. So
the owner swaps, and the service only for a detached volume.
