# A full store writes over its garbage instead of cleaning

## Problem

At 80% full and 20,000 writes/s, independent reviewers measured 4.6 device bytes per guest byte: the data, 0.8 header blocks, and 2.7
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

The row `dense` of `bench.real` at scale 0.2, on 8 cores of a shared machine, with the map still in RocksDB. One run each, so only the counts are reliable.

| | Cleaning | Recycling |
|---|---|---|
| Data file bytes per guest byte, uniform writes at saturation | 2.79 | 1.04 |
| Write p99 before the drain at 10,000 Zipf writes/s, ms | 3.1 | 2.8 |
| The same during the drain | 11 | 17 |
| Mean write in a member's store during the drain, ms | 0.22 | 0.31 |

The database's stores cleaned nothing before the drain.

## Costs

- A batch of n writes is n + 1 requests instead of one, and waits for the slowest. The rig's FUSE requests are dearer than NVMe's, and
  six devices shared one server thread in that run. `recycle_segments = false` selects the sequential design.
- The drive sees random 4 KiB writes, so its own garbage collection does more. The flash model does not show that. Endurance ratings assume such writes.
- Replicas interleave block by block, and nothing restores logical order. Cleaning does not either: the blocks of one segment are rarely neighbours in their volume.
- A large write skips up to eight short extents before it goes into the log. They stay garbage until their segment is chosen again.
- Fills and such writes still need the cleaner, which still takes the segment with the lowest u.
