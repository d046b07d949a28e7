# Moving a busy volume to another thread

Figures are from a shared 32-core VM, on 8 cores, with stores on tmpfs. Other cores compiled meanwhile, and a p99 varied tenfold between runs.

## Problem

A volume kept its thread until the daemon stopped, and threads were chosen by their count of volumes. In `busy`, two databases
could share a thread beside an idle one ([write-roofline.md](write-roofline.md)). A light volume has the opposite need: on its store's
thread it saves two wake-ups per request.

## Options

| Option | Why or why not |
|---|---|
| A takeover on the other thread | Puts etcd into the guest's path. Not built. |
| Move an attachment's objects | Every timer, channel and pending etcd call needs code for it, also in future features. Pending calls on shared connections would have to finish first. Not built. |
| A thread for each volume | The kernel would balance them, but 48 threads cannot poll on three reserved cores, and each would have its own real-time budget. Not built. |
| **An event loop for each volume, which runs inside a reactor** | No protocol code changes, and the simulator already runs such loops. |

A `MovableLoop` puts its callbacks into the reactor's queues with a tag, and records its descriptors, pollers and timers. A move is one
callback on each thread: the first extracts the tagged entries and removes the registrations, and the second adds them. The tag also
attributes each handler's duration, at no further reading of the clock. Every 25 ms, `LoopBalancer` compares those loads.

## State that belonged to a thread

I had assumed that there was none. Reading found two:

- The SIGBUS handler searched a thread-local list of guest mappings. The list is now the process's.
- A vhost-user session holds a robust mutex, which only its locking thread may unlock. It now unlocks and locks it around a move.

A temporary build moved every loop to a random thread every 25 ms. It passed 60 integration tests of vhost-user, restarts, the keeper and migrations,
and every read check at 72,000 writes/s. The dev clusters of those tests choose their own thread count, so a move may have had the same thread as its destination.

## Cost

Single runs with three I/O threads, in µs of CPU per request on three hosts:

| | Before | Movable loops | Random moves every 25 ms |
|---|---|---|---|
| One database over NBD | 98 | 99 | 104 |
| One over vhost-user-blk | 96 | 98 | 95 |
| Four, which overloaded the 8 cores | 68 | 62 | 70 |

So the indirection costs nothing measurable. These loads start balanced; the gain from an unbalanced start was not measured, and the balancer's thresholds are untuned.

## A saturated link

Three hosts share a loopback link of 1 Gbit/s with a queue of 10 ms. Three volumes write 1 MiB at depth 32, and a fourth on the same host writes 4 KiB 100 times a second.
Its latency in ms, in two alternating runs:

| Connections | p50 | p99 |
|---|---|---|
| For each thread | 206, 206 | 209, 210 |
| For each volume | 8.5, 9.0 | 13, 13 |

What remains is the link's own queue. Volumes that share a loop still wait for each other, because the delay window guarantees each large writer 96 MiB/s. Limiting
that guarantee to small requests was not built.

## A mistake: handshakes

Each loop has its own connections. That also keeps a neighbour's writes out of a large writer's socket buffer. In a large fleet it adds few
connections, because volumes rarely share a store. In a small cluster it put more handshakes into an unprepared migration's pause.
Eight VMs that migrate at once among six hosts, in ms, alternating:

| | p50 | Maximum |
|---|---|---|
| *First sitting:* before | 34, 26 | 50, 57 |
| 64 loops | 54, 38 | 160, 117 |
| *Second sitting:* before | 35, 41, 44 | 66, 177, 84 |
| 32 loops, four handshake threads, and a volume that arrives by a direct handover shares one of the first loops | 33, 93, 41 | 93, 198, 61 |
| *Third sitting:* before | 42, 25 | 70, 41 |
| The same three changes | 35, 24 | 47, 38 |

The three changes were not timed alone, and the second sitting's noise exceeds any difference. It needs repeating on an idle machine, as does a restart with 48 volumes.

## What remains

- Volumes on one loop move together: those beyond the 32nd, and those that arrived by a direct handover.
- A store never moves, and is bound to one thread. That now limits one volume's peak: see [copies-and-tls-records.md](copies-and-tls-records.md).
