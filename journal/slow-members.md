# Naming slow members

## Problem

Two slow members raised a volume's write p50 from 0.4 to 24 ms. The guest's latency was a metric, but
nothing said which of four hosts caused it, or whether a device or the network did.

## Latency by member

A reading of the clock costs more than the few nanoseconds that accounting may add to a request, and
a write has three members.

| Option | Why or why not |
|---|---|
| Time every frame | Up to six readings for each write. The send time would also enlarge the frame's completion from 48 to 56 bytes, and `Callback` allocates above 48. |
| Use the record's issue time, which exists | A spare gets records only after the hedge delay, so it would always look slow. |
| Time the heartbeat | It writes no data, so it can miss a slow device. |
| Time one frame for each member every 10 ms | Kept. The issue time decides which one, so other frames cost one comparison when sent and one when answered. At 20,000 writes/s that is one reading in 33 writes. |

Only one timed frame is in flight. A rare long stall therefore counts once, and the mean understates it;
the store's own mean counts every request. A frame that is unanswered for 0.5 s counts with its age.

## Latency by store

Members read the clock three times for each request: for the copy rate at its start and its end, and for the
detection of sharing. The detector now shares a reading, so the meter adds none, only a comparison and two additions.
It keeps the totals at the starts of two 5 s windows, which needs no timer.

## What is slow

No fixed threshold fits both NVMe and cloud disks, so members are compared with each other. The median
would fail in the reported case, where it is one of the slow two. The reference is therefore the fastest
member, which is usually local; a margin of 2 ms keeps the round trip from marking the others.

## `remora top`

| Option | Why or why not |
|---|---|
| Counters in the hosts' reports | Every report would change, which defeats the digest that keeps an idle poll of 600 hosts cheap. |
| The CLI asks each host | It reaches only the placement service, and would need 600 TLS handshakes. |
| The leader asks each host to measure for an interval | Kept. It costs nothing while nobody asks. Calls start 0.5 ms apart, and the leader keeps only the first N volumes. |

## Checks

Chromium against 600 simulated hosts found what the tests with five had missed: the host table marked a
dead host both "down" and "down as planned". The tests had looked only at the tiles, which show one state.
