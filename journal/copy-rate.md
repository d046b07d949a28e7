# Set the copy rate by feedback; share a store by a small window

## Problem

A relocation competes with the guest for the same devices. A fixed rate is too slow for an idle device
and too fast for a busy one.

## The controller

Each host compares the geometric mean latency of its guests' requests in 25 ms windows with copies
against windows without. Up to 15% slower, the rate rises by a tenth; above, it falls by a fifth.
Copies pause for one window in sixteen, so that the reference follows the load. A reference taken only
before the copy would not do: the destination's load arrives with the migration.

A percentile would match the target better, but a window of a light guest has too few requests.

## Measured

A drain of a 1 GiB volume at 20,000 writes/s on an isolated VM with one shared disk and preallocated
stores. Single runs, in one sitting except the first; the floor's p99 was 0.9 to 1.3 ms.

| Copy rate | Achieved, MiB/s | Locality after, s | p99 before, ms | p99 during, ms |
|---|---|---|---|---|
| Feedback (first-write switchover, two neighbours) | 74 | 12.0 | 1.8 | 2.7 |
| Fixed at 200 MiB/s (four neighbours) | 181 | 5.3 | 2.9 | 8.1 |
| Fixed at 2 GiB/s (four neighbours) | 280 | 3.5 | 2.8 | 24.6 |

On this disk the controller stays near its minimum of 64 MiB/s: a fourth member's log alone slows the
guest by more than 15%, and no copy rate meets both 200 MiB/s and a p99 within 1.2x. Without guest I/O
it rose to 684 MiB/s. It has not been measured with a device per host.

## Fair sharing

A saturating volume kept up to 8 MiB queued ahead of its neighbours. A small window for every volume
would also limit a database exactly when latency rises and it needs large batches. So a volume that
shares a store keeps its full window up to 128 MiB/s, and gets 128 KiB in flight beyond that.

That is not enough. Beside a saturating volume, a quiet one's write p99 is 7 to 14 times its own, on
tmpfs too, where no device is involved: the two share one saturated reactor thread. The gain of the
window by itself was not measured.

## Polling and the scheduler

On an 8-core VM, write p99 at 20,000 writes/s, two runs each. The runs are noisy, so only large
differences count.

| Variant | tmpfs, µs | Disk, µs | Kept |
|---|---|---|---|
| Polling | 8,716 / 6,160 | 3,588 / 1,532 | |
| Never polling (p50 rises by 200 to 400 µs) | 4,555 / 5,407 | 3,686 / 6,750 | |
| The load generator yields in empty polls | 3,736 / 4,391 | 1,016 / 2,277 | Yes |
| A 100 µs scheduler slice for the reactor | 5,702 / 4,653 | 1,958 / 11,993 | No clear gain |
| `SCHED_IDLE` for the block map's threads | 5,308 / 5,505 | 1,589 / 1,843 | It could starve checkpoints |
| The last three together | 2,523 / 3,293 | 1,147 / 1,942 | |

A scheduler trace shows io_uring's workers waiting up to a 4 ms tick for a core. The same load on a
busy 32-core VM had a p99 of 408 µs on tmpfs, and on an idle one 2.5 ms. That is not explained yet.

That tail was two polling threads on one core: see [tail-latency.md](tail-latency.md).

## The network

On separate 8-core VMs, whose tunnels saturate near the main job's traffic, the controller let copies run
at 66 to 125 MiB/s while the write p99 was 40 to 140 ms in 7 of 12 drains, against a floor of about 9 ms.
It saw only the latency of its own device. It now also compares the commit latency of the host's guests,
which includes the network. That has a unit test, but those drains were not repeated, and some of them
were already near the minimum rate.

Under overload the comparison is blind: a queue of 40 ms outlasts a window without copies, so both look
alike, and the rate rose. A mean latency above 6 ms now counts as intolerable. Its gain was not measured
by itself. The minimum stays 64 MiB/s, since 24 did not lower the p99 on one disk
([tail-latency.md](tail-latency.md#commits-in-flight)), and it would slow repairs.

## Chunks in flight

A fill copies each chunk one slice at a time. Without guest I/O, 512 MiB became local after 707 and 713 ms
with 8 chunks in flight, and after 590 and 419 ms with 32. The first 0.1 to 0.3 s pass before the copy
reaches its rate. The cost is that a chunk which the guest reads can wait behind more started ones.

## Priority

A store's throttle serves repair and catch-up first, then locality, then drains and balance. Strict
priority would starve `volume verify`, which reads through the same throttle, so a lower purpose gets one
slice per 100 ms.

## The tail instead of the mean

On stores in memory, copies raised the p99 by 1.7x while the controller saw at most 15%. A slice delays few
requests by much: if one in 25 takes twice as long, the geometric mean rises by 3%. The controller now
compares each window's p99 with that of windows without copies, and tolerates 1.2x. A light guest's p99 is its
slowest request, in both kinds of window, so the comparison still holds.

A window's p99 is noisy, and steps of +10% and -20% hold the rate at its minimum once noise alone fails three
windows in ten. The step is now the square root of tolerated over observed latency, within a factor of 1.4, so
noise cancels in the logarithm.

Two rules follow queueing. No slice starts while a store has 32 in progress in that direction, where 48 fills
could queue 1,536. And each step starts from at most 1.5 times the achieved rate: a limit of 2 GiB/s on a device
that delivers 200 MiB/s needed ten windows to have any effect.

These changes are tested against simulated latencies only.

## A latency budget

In memory, the p99 without copies is about 0.25 ms, and a fifth of that is less than one slice takes. So the rate stayed at its minimum.
Copies may now always raise the p99 to 0.3 ms. All stores also pause at the same wall time; that gain was not measured by itself.

Single runs of `small` on tmpfs. The first three rows have 1 GiB and the others 4 GiB, on two VMs.

| Variant | Write p99 before; during, µs | MiB/s |
|---|---|---|
| A budget of 450 µs | 296; 733 | 682 |
| The same, slices of 64 KiB, one per iteration | 294; 548 | 464 |
| No effective budget | 292; 1,044 | 633 |
| A budget of 400 µs | 387; 622 | 730 |
| The same, slices of 64 KiB, one per iteration | 440; 675 | 758 |
| The same, 8 chunks in flight | 450; 638 | 597 |
| The same, three logs: the retiring member gets writes only when another is late | 399; 643 | 489 |

Three logs gained nothing, and `busy` had 4.7 ms with them against 1.5. That variant was a temporary edit without the rules that would make it safe.
Reading in the source's physical order was not built.

With the final code and a quiet hypervisor, 1 GiB relocated at 994 MiB/s with a p99 of 378 µs, and `large` at 714 MiB/s with 344. So the goals for rate and latency
can be met together, but not the one of 1.2 times the p99 before: it is 1.5 to 1.9 times, partly because a drain of one second consists mostly of its
switchover. 0203682 had 72 to 84 MiB/s.

## One shared disk

Write p99 across a drain in ms, in this order in each round, without aging. The floor ran for 4 s with four members and a copy of 90 MiB/s.

| Round | Floor | `large` | Its load on 1 GiB | That on 0203682 | | Floor | 512 MiB | That on 0203682 |
|---|---|---|---|---|---|---|---|---|
| 1 | 1.5 | 4.1 | 25 | 38 | | 6.9 | 6,035 | 9.0 |
| 2 | 5.3 | 63 | 51 | 5.0 | | 7.9 | 28 | 9.7 |
| 3 | 1.3 | 13 | 16 | 1,938 | | 3.6 | 16 | 5.3 |

`baseline` had 495 once, thin stores 2,936, and a fixed 200 MiB/s 22 against a floor of 3.6. The right half looks like a regression, so I suspected pipelined batches and
the threads that guard against a hung device. A temporary build switched among them every second of one drain:

| Variant | Median of the seconds' p50; p99 |
|---|---|
| As it is | 1.0; 7.4 |
| Batches pipelined from 512 KiB, as in 0203682 | 1.2; 6.7 |
| Writes always through the ring | 1.1; 5.9 |
| Both | 1.3; 5.2 |

Each variant's seconds ranged from about 2 to over 18 ms, so none explains it. The disk's [limit on sustained bandwidth](tail-latency.md#the-slow-phases) decides these runs,
the short probe mostly escapes it, and the new build always ran directly after the probe. A regression is neither shown nor excluded.
