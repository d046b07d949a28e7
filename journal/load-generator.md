# The load generator's own limit

## Problem

The guest must add only microseconds to a latency, and offer more than 150,000 requests/s. All
figures are single 2 or 3 s runs on a busy 32-core VM, with 4 KiB requests, against a throwaway
in-memory NBD server that polls. nbdkit's `memory` plugin was too slow to show the client's limit
(63,000/s).

## One thread

| Client | Requests/s at depth 32 |
|---|---|
| A bare libnbd write loop | 124,000 to 145,000 |
| The same, with one FIONREAD per batch of replies instead of one poll per reply | 155,000 |
| The guest | 82,000 to 89,000 |
| The guest, with a cheaper pseudorandom function and Abseil's distributions | 94,000 |

The guess was that generating and checking data would dominate. It was 62% kernel time: libnbd
sends a write's header and data separately and receives one reply per call. Generating sectors was
9% and the model about 7%. So no tuning of one thread could reach the target, and the FIONREAD
variant was not adopted. The last row's gain is within the noise between runs.

At 20,000 writes/s the whole round trip, server included, has a p50 of 15 µs and a p99 of 70 µs.
With `--polling off` they are 61 µs and 168 µs, so polling is the default where cores are plentiful.

## Several threads

`load --connections N` gives each connection a thread. The threads share one model under a spin
lock, instead of taking disjoint ranges, so that reads are checked across connections.

| Connections | Closed loop, requests/s | Open loop at 150,000 writes/s |
|---|---|---|
| 1 | 94,000 | not sustained |
| 2 | 215,000 | marginal: p99 of 0.8, 17 and 190 ms in three runs, the last at 142,000/s |
| 4 | 362,000 | sustained; p50 17 µs, p99 98 µs |

## Keeping the I/O thread free

The CLI is started with `posix_spawn`, which copies no page tables and leaves no copy-on-write
faults behind. Statistics leave the thread by a pointer swap once a second. The model is a paged
array, because a hash table would stall the thread when it grows.

## Comparing with Ceph, and ageing a store

Ceph could be driven by fio's `rbd` engine or, through `qemu-nbd`, by the guest. One 2 s run each, on
tmpfs and a busy machine, 4 KiB writes:

| Driver | p50 at depth 1 | Writes/s at depth 384 |
|---|---|---|
| fio `rbd` | 2,736 µs | 10,243 |
| Guest through `qemu-nbd` | 2,408 µs | 6,412 |

The latency difference is within the noise; the peak may lose a third. The guest was chosen, because
fio neither counts from the intended send time nor checks reads against concurrent writes.

Filler volumes were considered for a store that is 70% full, and not built: a drain would move them
too, and the destination would have no room for the database. Instead the capacity is set so that the
volume itself fills 70%. The drawback is that the target of a copy is not cleaning.
