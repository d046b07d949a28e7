# The copy path beside a database

## Problem

Beside the database of `bench.real`, a copy at a fixed rate ended at 390 MiB/s, and raised the write p99 from 0.8 to 1.5 ms. The target is 1,400 MiB/s with a p99 under 1 ms. **It is missed.**

All figures are from the rig on 16 cores of a shared machine, at a scale of 0.25 to 1, before [the I/O threads' new scheduling](core-rotation.md). They are single runs unless several are listed.
Equal runs differed by half. The runs on an isolated VM had 2 to 7 cores of steal, and are not used.

## Profile

At 350 MiB/s the target's store thread was 79% busy. A slice of 128 KiB cost it about 70 µs: the checksums, a copy of the data, 32 log records, 32 insertions into the map and their retirement.
A source's thread spent about 5 µs on each block of an aged volume, mostly to submit and complete its read. At 1,400 MiB/s that is 80% of the target's thread, and 60% of each source's.

## Changes

| Cumulative variant | The target's thread, for replies and merging: s per GiB | Copy, MiB/s | Write p99, ms |
|---|---|---|---|
| Before | 0.37 | 350, 399, 478, 485 | 1.9, 2.3, 1.6, 1.5 |
| Workers read, write and verify; the reply's buffer is written; 128 passes | 0.33 | 339, 344 | 6.8, 2.4 |
| Slices of up to 512 KiB; ascending blocks share their map lookups; 64 passes | 0.16 | 461, 492 | 2.5, 7.2 |
| Fills slow down before appends; 32 passes | 0.17 | 408, 441, 481 | 3.7, 2.6, 2.0 |

Each row mixes runs of `real` and `dense+cold`. The middle two ran without the throttle's limit on store requests.

- **Workers.** `Disk::transfer_in_bulk()` runs a slice's requests and checksums on a thread of normal priority. Its segments stay pinned until the event loop has the result, and a failed read is repeated the ordinary way, which finds the sector.
  I expected most of the gain here. Alone there was almost none: waking a worker cost the event loop about 10 µs, as much as the checksums had.
- **Larger slices** divide that cost by four. They follow the rate at which the store receives copies, so a slow link or disk keeps 128 KiB. A worker has only 128 KiB at the device at a time.
- **Pacing.** Fills used to take free segments until guests' acknowledgements were paced. Then 5% of the slices were refused, and fetched again after 100 ms. Now their completions are delayed first.
  `CleanerTest.FillSlowsDownBeforeAppendsAreThrottled` shows the order; the rig's noise hides its effect.

Alternating runs of the first and last variant:

| Row and rate | Before | After |
|---|---|---|
| `dense+cold` at 300 MiB/s: write p99, ms | 4.4, 1.1, 2.4 | 1.4, 1.2, 1.4 |
| The destination's mean write in its store, ms | 0.25, 0.34, 0.21 | 0.21, 0.17, 0.18 |
| `cold` at 1,400 MiB/s: copy, MiB/s | 531, 753 | 754, 663 |
| Its write p99, ms | 1.6, 2.0 | 2.2, 1.9 |
| The destination's mean write in its store, ms | 0.44, 0.24 | 0.19, 0.16 |

So a copy costs the store's thread half as much, and delays its appends less. **These runs show no gain in the highest rate.** The best run without cleaning had 1,074 MiB/s at a p99 of 1.2 ms.

## What stands in the way

1. **Cleaning at the destination.** Its log has wrapped, so the copy gets only the segments that cleaning frees. At 441 MiB/s most slices waited for that. The cleaner took 9% of the store's thread, without its system calls, and makes one step per iteration of 300 µs.
2. **The destination's device.** In that run the rig's server thread polled in vain for under a tenth of its time. It spent 23% on copying written data, and 19% on wake-ups. So this shape cannot reach 1,400 MiB/s on that machine, whatever the software.
3. **Waits for a core.** A bulk thread or worker waited 100 to 350 µs at each wake-up, two to six times its running time, even beside idle cores. With 128 passes of 128 KiB, a slice took 16 to 64 ms, of which about 6 were at the source's store.
   Real-time priority for the workers gave 467 instead of 344 MiB/s, and 640 instead of 461. It was not kept, because it puts copies before guests, and it is only an argument of their `WorkerPool`.
4. **The store's thread** is 55% busy without a copy, and about 80% at the destination, which also serves the reads.

## Not built

- **Physical order.** Recycling scatters a volume's blocks among those of all others, and [the target's map would pay more](copy-cost.md#physical-order) than the sources save. An aged MiB still takes about 255 reads, but in batches of 32 with one wake-up.
- **Cleaning on the workers.** Guests depend on cleaning, so it would first need a priority that follows its pressure. It is the next step.
- **Fills that recycle garbage** would need no cleaning, but one request for every few blocks.
- **Several devices** were not measured. Each has its own workers, but one copy still goes to one device.

## Slow sources

A pass kept its source for a whole chunk, so one source with a tenth of the others' rate held small copies. A pass now moves once, after a slice that took over 50 ms and four times as long as another source's last one.
In `FillTest.SlowSourceDoesNotServeWholeChunks` the slow source then serves only first slices. It was not measured on real hosts. Choosing the shortest queue for each slice was rejected on paper: a copy's last pass sees only empty queues.
