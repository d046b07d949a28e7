# Backpressure paces blocks instead of delaying everyone

## Problem

When cleaning fell behind, one timer delayed every acknowledgement of the store, by up to 250 ms. Independent model reviewers saw stores alternate
between full speed and stalls of 230 ms. A delay limits a rate only through the writer's window, so it had to be long enough for 8 MiB in flight,
and a guest with one write in flight paid the same.

## Design

`WriteThrottle` releases each replica's acknowledgements in order, one block per delay, and the waiting replicas share that rate equally.
The delay is 25 µs × (used / remaining)³ over the two checkpoint intervals above the reserve. No acknowledgement waits more than 250 ms.

| Curve | Result in the store's tests |
|---|---|
| The square, finite at the reserve | Three tests had refused writes. Their range has four segments, so the largest delay was 1.6 ms. |
| The cube, and unbounded in the last segment | No refusal |

## Results

A simulated store of 256 MiB, 78% full, with one writer of 16 × 128 KiB and one of 4 KiB:

| Checkpoints take up to | Longest write of the heavy writer | Longest gap between its acknowledgements | Longest write of the light one |
|---|---|---|---|
| 5 ms | 50 ms | 14 ms | 7.7 ms |
| 20 ms | 130 ms | 61 ms | 14 ms |

The row `store-80` of `bench.real` on 8 cores of a shared machine, beside 32 MiB of 128 KiB writes in flight: a neighbour's write p99 was
107 and 236 ms with the timer, with and without recycling, and 18 to 33 ms with the throttle. The first two are single runs whose generator shared
the daemons' cores, which adds outliers of that size, so this comparison is weak. At 88% full the neighbour had 44 ms, and no write failed.

## What remains

In a store below 64 GiB the signal is a sawtooth: the cleaner takes free segments at once, and a checkpoint returns its victims later. That
causes the gaps above. A larger store counts cleaned segments toward its cleaning reserve, so its signal should be smooth; that was not measured.
