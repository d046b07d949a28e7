# A saturated I/O thread sends on its workers

This continues [volume-thread.md](volume-thread.md). Unless stated, each figure is one run of `bench.real --scale 0.35` over NBD on shared cores,
on an idle, nested 32-core AMD VM. The floor's p99 was 0.15 to 0.23 ms, and the steal below 0.1 cores. Times are in ms.

## Problem

The write p99 across the drain was 1.15 to 1.32, against a target of 1. The volume's thread used 86 to 90% of a core, and waited for one for 0.1% of the time.
Its profile during a drain, without held frames:

| Share | Work |
|---|---|
| 45% | `send()` to three members in turn. 28 points are the rig's bridge and the members' TCP input, and 13 of those wake the members. |
| 13% | Encryption, once for each member |
| 14% | `recv()`; 10 points are the guest's socket. |
| 28% | Everything else |

## Options, each alone

The commits 81b42f42 and febdb3c6 have the switches and the script, and 37bfa9d1 reverts them. CPU is in µs per write on three hosts, before the drain.

| Variant | p99 before | **p99 during** | p50 during | Neighbours' write p99 during | CPU |
|---|---|---|---|---|---|
| Start, five runs | 0.82 to 0.97 | **1.15, 1.15, 1.25, 1.27, 1.32** | 0.52 to 0.61 | 0.98 to 1.13 | 207 to 218 |
| **Three workers send output above 6,000 bytes** | 0.84, 0.76 | **1.01, 0.86** | 0.51, 0.45 | 1.46, 1.05 | 247, 238 |
| Three workers, above 12,000 | 0.82, 0.82 | 1.01, 1.00 | 0.50, 0.49 | 1.08, 1.11 | 239, 236 |
| Two workers, above 24,000 | 1.00, 0.83 | 1.26, 1.07 | 0.56, 0.49 | 1.38, 1.04 | 215, 210 |
| No held frames | 0.91 | 1.47 | 0.60 | 1.52 | 207 |
| Copies may always add 0.2 ms to a store (1f53ee46) | 0.90 | 1.25 | 0.60 | 1.07 | 201 |
| Reno instead of this kernel's BBR, which paces | 0.89 | 1.20 | 0.54 | 1.04 | 206 |
| Spin for 60 µs before sleeping, while the budget is full | 0.98 | 7.2 | 0.50 | 1.17 | 244 |
| Pauses of 25 µs instead of 50 | 1.03 | 1.11 | 0.56 | 0.96 | 215 |
| The log pipelines writes from 4 KiB instead of 32 | 0.86 | 1.21 | 0.55 | 0.95 | 206 |
| Cleaning scans 32 blocks per step instead of 128, and reads 64 KiB instead of 128 | 0.86 | 1.25 | 0.58 | 1.25 | 214 |

| Combination | p99 before | p99 during | p50 during |
|---|---|---|---|
| No held frames, 1f53ee46, and two seconds of profiling | 1.00 | 1.47 | 0.63 |
| Spinning, Reno and no held frames | 0.84 | 1.10 | 0.41 |
| Above 24,000, Reno and pauses of 25 µs | 0.89 | 1.09 | 0.51 |
| Above 12,000, Reno and pipelining | 0.79 | 1.01 | 0.49 |
| 1f53ee46 over vhost-user-blk | 0.91 | 1.12 | 0.49 |
| 1f53ee46 on two reserved cores | 0.47 | 0.75 | 0.26 |
| Reno and no held frames on two reserved cores | 0.46 | 0.78 | 0.30 |

Two runs are omitted for their steal: the start with 2.5 cores had 1,082, and no held frames with 0.34 cores had 2.2.

- **The workers gain about a quarter.** I had expected nothing, because `recv()` sleeps on a socket's lock while a worker sends.
  The volume's thread stays at 86%, but wakes 3,500 to 3,900 times a second instead of 2,000.
- **Held frames gain 0.2 ms**, and stay. They also lower the source's store thread from 0.69 cores to 0.51.
- Shorter pauses may gain 0.1 ms. One run does not show it, and they leave less margin before a demotion.
- Spinning lowers the median by up to 0.1 ms, but keeps every store's thread at its budget. The run with 7.2 ms was not traced.

## Chosen

3daf6bb7 lowers the workers' threshold from 96 KiB to 6 KiB, only while the thread has real-time priority and used two thirds of a core in the last 4 ms.
The tables' variants had no such condition. It keeps a light guest's 16 KiB write from waiting for a worker's wake-up, and leaves idle hosts,
reserved cores and unprivileged daemons as they were.

It costs about 30 µs of CPU per write, or one core during the drain, so it moves away from the target of 60 µs. Where a `send()` is cheap it gains nothing.
On an overloaded Intel VM, with three hosts on tmpfs over loopback, 14 alternating pairs of the final form had a median p50 of 0.21 against 0.19 before, and a p99 of 1.8 for both.
Three and two of those runs stalled for over 20 ms, on several hosts at once. No network card was measured.

## The copy rate

| Variant | MiB/s | Write p99 during | Read p99 | Neighbours' write p99 | The destination's store thread, cores |
|---|---|---|---|---|---|
| Start, five runs | 60 to 71 | 1.15 to 1.32 | 1.6 to 1.8 | 0.98 to 1.13 | 0.79 to 0.80 |
| 1f53ee46, four runs with various options | 66 to 79 | | | | 0.78 to 0.82 on shared cores |
| Fixed at 384 MiB/s | 297 | 1.52 | 2.5 | 2.4 | 0.88 |

1f53ee46 barely raises the rate, so it stays unapplied. Its premise in [copy-control.md](copy-control.md) no longer holds either: a faster copy now does raise the p99,
and doubles the neighbours'. The destination's store thread limits the copy, and reaches its real-time budget near 300 MiB/s. A rate of 1 GiB/s needs the copy's work on another thread.

## What remains

| Write latency | p50 | p99 |
|---|---|---|
| The floor, which polls | | 0.15 to 0.23 |
| Two reserved cores, before the drain | 0.19 | 0.46 |
| Two reserved cores, during it | 0.26 to 0.30 | 0.75 to 0.78 |
| Shared cores with the workers, before | 0.41 to 0.46 | 0.76 to 0.84 |
| Shared cores with the workers, during | 0.45 to 0.51 | 0.86 to 1.01 |

- Sleeping costs about 0.2 ms at the median. A neighbour at 500 writes/s, whose thread is mostly idle, has a p50 of 0.4 too, against 0.25 on reserved cores.
- That neighbour's p99 rises from 0.7 to 1.0 across the drain. So much of the drain's remaining cost is on the stores' threads, which use 0.5 to 0.85 cores.
  On the source, about 350 handlers a second exceed 100 µs, most of them handling a peer's requests. They average 125 µs, so no single step is left to split.
- A member's thread spends 19% submitting to the rig's FUSE device, 15% sending, 11% receiving, 11% in `epoll_wait()`, and 5% in the `statx()` after each sync.
- Reserved cores miss their target of 0.5 during the drain. Their workers would run on shared cores, and were not tried.

## Do real-time threads starve others?

[bad-links.md](bad-links.md) had unexplained stalls of 45 to 1,950 ms.

| Suspect | Finding |
|---|---|
| A real-time thread spins | No. It polls only without that priority, and `PriorityMutex` tries 50 times before it sleeps. |
| It waits for a lock of a normal thread | In four quiet drains on shared cores, blocked stalls took at most 0.3 ms per second. |
| The hypervisor | It can. The first run on one fresh VM stalled for 1.1 s with 2.5 cores of steal, and later runs there for under 10 ms. |
| An idle host | `lossy-writes` and `partition`, with a pinned generator, had no request above 16 ms in one run. The old runs may predate b768342b, which gives an idle host no real-time threads. |
| **An unpinned guest thread on a host without an idle core** | **Confirmed, and not fixed** |

The last row used the Intel VM at a load average of 90 to 190, three hosts on ten cores, and 20,000 writes/s and 5,000 reads/s from a sleeping generator at nice -20:

| Generator | Write p99 | It waits on a run queue | It has the core of the volume's thread |
|---|---|---|---|
| On two other cores, 17 runs | 1.4 to 2.9; twice above 30 | 3 to 10% of the time | |
| On the daemons' cores, NBD, 9 runs | 13 to 49 | 36 to 40% | 23 to 25% of the samples |
| The same over vhost-user-blk, 9 runs | 3.8 to 20 | 38 to 42% | 27 to 33% |
| NBD, daemons without real-time priority, 3 runs | 12 to 26, and a p50 of 0.9 to 4.2 instead of 0.3 to 0.4 | | |

The first three rows include runs before and after 3daf6bb7, and both have the effect. On only six cores, one pair had a p50 of 0.6 before it and 8.8 after, and a p99 of 14 and 29.
So the workers may worsen it where cores are scarce. Presumably Linux wakes the guest's thread on its waker's core when no core is idle, and it then gets the tenth that
the budget leaves. Giving up the priority is no remedy, as the last row shows. `bench.real` cannot show this, because its generator has cores of its own. An ordinary thread that
only slept on the same cores was never more than 31 ms late, so this does not explain stalls of seconds. The OpenStack guest's stall was not reproduced.
