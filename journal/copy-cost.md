# What a copy costs, and why it still reads in logical order

## Problem

A GiB of copies cost 4 CPU seconds, one `bulk` thread capped a host near 14 Gbit/s, an aged volume needed 254 device reads per MiB, and a
5 s outage at peak left a volume degraded for 45 s. The targets are 1.5 s, 90% of 25 Gbit/s, 16 reads and 5 s.

## Roofline

A GiB is 8,192 slices. In a profile of an aged copy on tmpfs (4.5 s per GiB), the work that no design avoids is about a quarter: AES 6.5%, CRCs 3%,
and the kernel's copies 11%, which is about 0.9 s. tmpfs's page lookups add 10%. Context switches and wake-ups take 22% by themselves, because a slice
crosses threads six times. So 1.5 s needs several times fewer crossings per byte.

## Changes

Copies into an idle host on tmpfs. Single runs on 8 cores of a busy shared machine, so differences below a third mean little.

| Cumulative variant | Fresh: MiB/s; CPU s per GiB | Aged | The sources' store threads, aged, s per GiB |
|---|---|---|---|
| Before, at a fixed rate | 841; 4.0 | 813; 6.0 | 1.6 |
| A slice lists twice the last one's span, not the rest of its chunk; the reply keeps the read's buffer | 392; 5.4 | 918; 4.3 | 1.2 |
| Three or more bulk threads, which encrypt without workers | 737; 3.9, and 1,571; 3.1 at a fixed rate | 956; 4.5 | 1.3 |
| Up to eight slices start together without guests; **on an idle 32-core VM** | 1,424; 3.2, and 1,491; 3.6 at a fixed rate | 997; 4.5 | 1.1 |

Both targets are missed, and the idle rate is that of release 0.4.1. The limit has moved from the bulk thread to the target's store thread, at 0.9 cores, which on tmpfs
also does the device's copy. I expected fewer crossings without the workers to lower the bulk threads' time. It stayed near 2 s per GiB, probably because three threads batch less than one.
Slices of 512 KiB for stores without guests are the next step. They need a larger `kMaxTransferBlocks`, or a slice of several reads.

Four devices were not measured. Spares that are added to a host at the same moment choose the same store, and a preparation keeps its spare's store.
So all four copies met on one device, which admitted only one before the switchover.

## Physical order

A slice's blocks are now read in address order, across gaps of up to four blocks. That helps sequentially written data with small holes. After uniform
random writes it gains nothing: 254.7 reads per MiB.

Copying whole segments instead was not built. The target would receive blocks in random logical order, so each would cost a read and a write of a map page, as a random
write does, and the new copy would be as fragmented as the old. In logical order, the target's map costs 0.04 s per GiB, the scattered reads add 0.6 s, and every relocation
defragments the volume. Random map updates at 20 µs each would cost 5 s per GiB.

## Catch-up

Each page has an upper bound of its versions in memory, so a listing skips the pages of a changed chunk that did not change. Repairs tolerate a commit p99 of 1.4 times, or 1 ms.

A member of a 2 GiB volume was killed for 5 s, on tmpfs stores at 79% with a `map_cache` of 448 KiB, on 8 cores of a shared machine. Single runs, from the end of its restart:

| Uniform writes | Copied, MiB | Complete after, s |
|---|---|---|
| Closed loop, depth 128 | 707 | 7.2 |
| 20,000/s | 357 | 2.4 |

The review of 0.4.1 had 45 and 12 s, with a volume four times as large, so the two are not directly comparable.

## The working set

After 3 s of preparation at 10,000 skewed reads/s of 2 GiB, on the same machine, with copies at about 100 MiB/s:

| Skew | Chunks copied at the switchover | Local reads in the first second |
|---|---|---|
| In extents of 4 MiB | 28%; 14% | 90%; 85% |
| Hot blocks scattered | 29% | 63% |

The target is 95%. A finer grain than a chunk was not built. With Zipf's exponent of 0.99, the hottest k of N blocks get about ln k / ln N of the reads, so 95% need half of
this volume at any grain, most of it blocks that no history has seen. It would also need a second rule for when a replica may answer a read. The copy rate is the limit.
