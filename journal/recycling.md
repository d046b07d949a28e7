# A full store writes over its garbage instead of cleaning

## Problem

At 80% full and 20,000 writes/s, independent model reviewers measured 4.6 device bytes per guest byte: the data, 0.8 header blocks, and 2.7
blocks that the cleaner moved. Each move also costs a read, a checksum, a copy and a map update.

The shape `real` was overloaded. One profile before the drain, at scale 0.5 on 16 cores of a shared machine; cores running and waiting:

| Threads | Owner | A member |
|---|---|---|
| Map reads, mostly for guests | 0.90, 3.3 | 0.26, 0.8 |
| Map lookups for checkpoints | 0.49, 2.0 | 0.70, 2.4 |
| The store's thread | 0.27, 0.55 | 0.31, 0.48 |
| The volume's thread | 0.38, 0.60 | |

So blocking lookups and the wait for a core came first. The share of backpressure was not measured.

## Roofline

A synced write of n blocks and their records needs n + 1 blocks. Any cleaner adds 1.7 moves for uniform writes at 80%.

## Options

A throwaway model of 512 segments of 512 blocks, 80% full, gives these moves per write in a steady state. u is a segment's live fraction.

| Headers per write | Victim | Cleaner's generations | Uniform | Zipf 0.99 |
|---|---|---|---|---|
| 0.8, beside the data (0.4.1) | Lowest u | 1 | 2.70 | 2.77 |
| The same | Lowest u | 3 | 2.72 | 2.22 |
| The same | (1 − u) × age / (1 + u), as in LFS | 1 | 3.40 | 1.74 |
| The same | (1 − u) × √age / u | 1 | 2.98 | 1.44 |
| 0.3, beside the data | Lowest u | 1 | 2.50 | 2.49 |
| In their own segments | Lowest u | 1 | 1.70 | 2.01 |
| The same | (1 − u) × √age / u | 1 | 1.69 | 1.17 |
| The same | The same | 3 | 1.72 | 1.08 |

The first row matches the reviewers' measurement. Two guesses were wrong. Larger batches hardly help, because a log segment with any
headers is soon the emptiest, so each block is moved once more. And the textbook policy makes uniform writes worse while headers are inline.

No row reaches 2 bytes per byte for Zipf. **Recycling** (threaded logging in LFS and F2FS) moves nothing: data goes to the garbage blocks of
old segments, whose summaries already list them. The log keeps only headers, so it also has the gain of separate headers. Headers of 512 bytes
were rejected without a trial, because devices with 4 KiB sectors cannot write them.

## Results

Both designs are in the code: `recycle_segments = false` selects cleaning. The row `store-80` of `bench.real` compares them, with the page log and a cold map.

| Device bytes per guest byte, map included | Fresh store | Cleaning | Recycling |
|---|---|---|---|
| Full size on 32 cores, 20,000 writes/s, uniform; Zipf | 1.44; 1.44 | 3.26; 3.27 | **1.47; 1.49** |
| The same at peak | 1.10 | 2.97 | **1.17** |
| Scale 0.2, 6,000 writes/s, uniform; Zipf | 1.65; 1.74 | 4.2; 3.04 | **1.79; 1.80** |

The full-size figures are from one run each, and from before victims were chosen by age. Times at scale 0.2, on 8 cores of a shared machine, two alternating runs each:

| | Cleaning | Recycling |
|---|---|---|
| Write p99 at 6,000 writes/s, uniform, ms | 1.4, 4.8 | 1.9, 2.7 |
| The same, Zipf | 0.87, 2.0 | 1.0, 2.0 |
| Peak 4 KiB writes/s | 32,200, 33,400 | 26,100, 27,700 |
| Of those, delayed by backpressure | 36 to 41% | 0 |
| Peak 128 KiB writes/s | 901, 919 | 725, 806 |
| Write p99 across the drain of `real`, at scale 0.1 and 5,000 writes/s, ms | 8.6, 5.7 | 6.4, 11 |

So recycling halves the bytes, leaves the p99 within the noise, and costs a sixth of the peak on a rig whose FUSE requests are dear. It is the default
because endurance limits a full device before its request rate does. A comparison across a full-size drain was attempted once, and failed:
the hypervisor stole two cores.

Three measurements misled:

- The first comparison gave a drain p99 of 17 ms against 11. The rig then serialized all writes to a file, which no NVMe device does.
- The store rows first showed p99s of 70 to 350 ms, which looked like backpressure. A counter of delayed writes read zero, and fresh stores had the same.
  The generator shared cores with the daemons' real-time threads.
- On the rig every batch was cheap to sync. On a virtual disk with ext4, writes use 16 threads, and each synced write occupies one for a whole flush.
  Two thin clusters fell 5 and 20 s behind, on a disk that others also used. A batch of more than 16 writes now has one sync. Its gain alone was not measured.

Against a fresh store, the peak is 0.5 and the p99 one to four times; [release-figures.md](release-figures.md#a-full-store) has the table. A recycled write is a device request of its own,
where a fresh store sends one for a whole batch, and that should explain the peak. The p99 varied more between runs than between designs, and was not traced.

Adjacent extents of a batch are one request. That gain was not measured alone either.

### Thin stores

They first recycled as soon as garbage exceeded a quarter of the live data, so that the file would stop growing. Four hosts on one virtual disk of a
shared machine, a volume of 128 MiB, three alternating runs:

| | Cleaning | Early recycling |
|---|---|---|
| Writes/s at depth 128 | 29,300, 27,600, 25,200 | 16,800, 17,500, 20,300 |
| p50 at 5,000 writes/s, ms | 1.3, 1.2, 1.5 | 1.9, 1.5, 1.6 |
| p99, ms | 6.9, 10, 7.6 | 8.2, 6.6, 88 |
| The cluster's files, MiB | 1,710 | 1,090 |

A sequential batch is one request however large it grows, so it adapts to a slow disk, and recycling does not. Thin stores therefore recycle only when full.
`StoreOptions::recycles_early` keeps the rule for tests. A preallocated store on such a disk should set `recycle_segments = false`; choosing by measured latency was not built.

The thin p99 across a drain is still unexplained. In one run each, with heavy steal, it was 1,300 ms, and 180 ms without punching holes. That points to the
deallocation of the source's replica on a file system mounted with `discard`, but the noise was as large as the difference.
A direct test supports it for the median only. While three hosts on one such disk deallocated a volume of 600 MiB, another volume's p50 at 3,000 writes/s rose
from 1.3 to 1.4 ms to 2.4 to 2.8 ms in each of three rounds, and its p99 stayed within the noise of 6 to 88 ms. Deallocation pauses only 1 ms per MiB.
The next step is the proportional pause of [discards](discards.md), also in an idle store, because hosts of a dev cluster share the disk.

### Victims by age

`remora-store-bench DIRECTORY --data 800MiB --capacity 1GiB --replicas 4 --segment 512KiB --checkpoint-interval 4MiB --warm-up 30 --seconds 10`,
with `--write-blocks`, `--zipf-exponent 0.99` and `--no-recycling`. Data file bytes per byte, uniform; Zipf:

| Victim's score | Cleaning, 32 KiB | Recycling, 128 KiB |
|---|---|---|
| (1 − u) / u | 2.60; 2.60 | **1.36; 1.42** |
| (1 − u) × √age / u | **2.59; 2.14** | 1.50; 1.50 |
| (1 − u) × age / u | 2.64; 2.19 | |

The guess was that age helps both. Beside recycling it makes the cleaner move blocks out of segments whose garbage would have been reused for nothing.
So only a store that does not recycle uses it. Age counts checkpoints, and a restart forgets it. Generations of the cleaner gained 8% in the model, and were not built.

## Costs

- A batch of n writes is n + 1 requests instead of one, and waits for the slowest.
- The drive sees random 4 KiB writes, so its own garbage collection does more. The flash model does not show that. Endurance ratings assume such writes.
- Replicas interleave block by block, and nothing restores logical order. Cleaning does not either: the blocks of one segment are rarely neighbours in their volume.
  A sequential MiB takes 180 to 250 device reads with either design, against 8 in a fresh store. Rewriting a chunk in order would cost a move for each of its blocks, and was not built.
- A large write skips up to eight short extents before it goes into the log. They stay garbage until their segment is chosen again.
- Fills and such writes still need the cleaner, which still takes the segment with the lowest u.
