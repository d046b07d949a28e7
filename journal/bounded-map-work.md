# Bounding the block map's work

## Problem

- A discard of 4 MiB less 4 KiB added 1,023 entries, and nothing limited a delta. An fstrim stopped other
  volumes for minutes, and took 5 GiB of memory.
- A spare's trim visited every chunk at each sync, and 48 deletions dropped 49,152 chunks in one step.
- A cached page had 1,536 bytes even with one entry, so the cache held a third of a sparse 500 GiB volume.
- At 80% full a write needed six to eight pages: its own, three to find a victim's live blocks, and one or two
  for each of two moves.

## Options

Only the chosen ones were built.

| Zero ranges | Why not |
|---|---|
| One partial extent in each chunk's summary | Back-to-back unaligned discards need two |
| Run-length encoded pages | Still 16 rows for a chunk |
| **One zero page per chunk** | A cold read of such a chunk loads two rows |

| Backpressure | Why not |
|---|---|
| Refuse appends | The owner takes that for a failed member |
| A fixed limit per replica | Too small for a database, or 144 times too large |
| **Delay acknowledgements; a replica may use what is unused** | |

| Finding live blocks | Why not |
|---|---|
| During compaction | Garbage is found too late; see [map-at-scale.md](map-at-scale.md) |
| A bitmap per segment in memory | 1.1 GiB at 36 TiB, of which each checkpoint rewrites 18 MiB |
| Versions in the summaries, so that a move is an ordinary entry | An estimated 0.24 map bytes per byte, and a move could restore a dropped block |
| **Freed blocks and checksums in the summaries, and conditional moves** | |

## Results

`remora-store-bench`, at load averages of about 50 to 100 on 32 cores, so CPU times are high and vary. The changes were
measured together. The sparse rows have no cleaning, so they show the compact pages alone.

| Store | Map CPU per write before, µs | After | Map bytes per byte before | After |
|---|---|---|---|---|
| 3.6 GiB at 80%, scaled as in docs/store.md | 130, 158, 202 | 44, 48, 44, 46, 52 | 0.119 | 0.120 |
| 36 GiB at 80%, scaled | 165, 176, 146 | 54, 62, 60, 60 | 0.132 | 0.132 |
| 36 GiB at 80%, true segments and interval; consecutive runs, side by side | 32, 76, 186 | 28, 38, 42 | 0.074 | 0.078 |
| One replica of 128,000 chunks with one block each | 12.2 | 2.8 | 0.009 | 0.017 |
| 48 replicas of 69,000 such chunks | 30 | 20 | 0.166 | 0.045 |

**The target of 30 µs is missed.** The one remaining lookup per write dominates: in the third row, flushes and
compactions are 8% of the map's samples, and the cleaner's reads 3%. No function has more than 5% in the first row;
RocksDB's block searches and cache lookups lead. The third row's map had 283 to 332 MiB, against 181 before.

| Tried against the rest, side by side on the first row | µs | Map bytes per byte |
|---|---|---|
| Nothing | 52 | 0.122 |
| Pinning the filter and index partitions of flushed tables | 55 | 0.146 |
| That, with partitions of 32 KiB | 49 | 0.122 |
| Both, with a restart interval of 8 | 53 | 0.127 |
| Both, with 16 sorted runs | 53 | 0.162 |

## Wrong guesses

- I expected the 32 filter probes to dominate a lookup. Halving the runs changed nothing.
- I retired a delta's blocks before its drops, so a drop briefly hid blocks that were written after it. The
  model test's default seeds passed; 6 of 18 other sets failed.
- A trim in the background is not just a slower trim. A delayed record or a fill may restore coverage of a trimmed
  sequence, so each such mutation lowers the sweep's limit.
