# The block map's page log

All figures are from a shared 32-core VM that was also compiling. Trust counts over times.

## Problem

A page of the map was a RocksDB row, with patches in up to 32 sorted runs. The cache covered 40 GiB of a 9.6 TiB store, so nearly every
guest read and every write in a checkpoint cost several table reads, each a blocking call in a pool of 16 threads.

That was why the shape `real` was overloaded. At `--scale 0.2 --write-rate 8000` on 8 cores, one run each, all hosts during the drain:

| | Rows | Page log |
|---|---|---|
| Map threads running, cores | 2.2 to 3.2 | 0.4 |
| Map threads waiting for a core | 8 to 17 | 0.5 |
| Their wake-ups per second | 60,000 to 83,000 | 6,000 |
| The drain | Unfinished after 20 s | 9.9 s, with a write p99 of 19 ms |

The second column also has the new default's cache ratio, which makes 11% of the reads hits. The earlier guess, that starved checkpoints
cause backpressure, was not needed: the lookups took half of the six shared cores, and the I/O threads queued behind them.

## Roofline

Entries have 12 bytes that do not compress, or 87 GiB for 29 TiB. So a cold read needs one read of the map, and exact liveness needs one for
each write. That is about 3 µs of kernel time, 1 µs to decode and encode 64 entries, and 0.2 bytes per guest byte for a page of 800 bytes.

## Options

`remora-store-bench DIRECTORY --data 45GiB --capacity 400GiB --replicas 18 --map-cache 4MiB --checkpoint-interval 32MiB --seconds 12 --reads 100000`,
on tmpfs, without cleaning, after a run of 30 s. One run each, concurrently.

| Design | Map CPU per write | Map reads per write | Map bytes per byte | CPU per cold read | Counted as live |
|---|---|---|---|---|---|
| Rows and patches | 29.1 µs | 1.13 | 0.104 | 101 µs | 45.0 GiB |
| **Page log** | 8.1 µs | 0.77 | 0.262 | 6.3 µs | 45.0 GiB |
| Page log, and no lookup per write | 9.0 µs | 0.34 | 0.070 | 106 µs | 48.7 GiB |

The third is the commit "store: try checkpoints that read no page for a write". It appends up to seven entries of a page to a row, and frees the
replaced blocks when it reads the page for the eighth. It passes the crash model, except for the exact count of live bytes. It lost because:

- It saves no CPU time, which was the surprise. A RocksDB patch and its compactions cost as much as rewriting the page.
- Every cold read needs the row too, and so a thread.
- 8% of the data is garbage that nobody knows of. At 80% full that is a third of all garbage, which recycling and cleaning need.

Deferred entries in memory would avoid the first two. That was not built: one for each page of 29 TiB is 2 GiB, which a restart must load.

## Other decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the log is | Its own file, beside RocksDB's | Data segments, as a review proposed. A checkpoint would need segments to free segments, a full store could not convert, and the store's thread would submit the checkpoint's reads. |
| How a checkpoint reads | Its own io_uring, 32 at a time | A thread pool, as before |
| The checkpoints' cache | Removed. Pages that were written together are adjacent and share reads. | Half of the memory for it |
| Rewriting the directory | 64 bytes for each change, oldest groups first | A 64th of all groups in each checkpoint, as for chunk summaries, which grows with the store |
| Reads beside a checkpoint | Verify the block, and repeat | Pins, which both threads would share |

The store's thread applies a checkpoint to its cache in slices. Their size depended only on the backlog. After a change in the order of random
latencies, `KeepsUpWithManyWritesPerIteration` reached backpressure: with iterations of 1 ms, 48 entries each were marginal. The size now also follows the pause.

## Size

The command above, three runs of 10 s after aging:

| Data | Map CPU per write, µs | Store's thread, µs | Map reads per write | Map bytes per byte | CPU per cold read, µs |
|---|---|---|---|---|---|
| 45 GiB | 6.6, 7.8, 7.9 | 2.6 to 2.9 | 0.68 | 0.24 to 0.28 | 5.7 to 6.1 |
| 450 GiB | 9.9, 10.6, 10.4 | 3.7 to 3.8 | 1.00 | 0.26 to 0.27 | 6.5 to 8.2 |
| 45 GiB on a virtual disk, `O_DIRECT`, two runs | 11.2, 11.5 | 5.5 | | 0.23, 0.26 | 16.9, 11.0 |

The cost rises until no two pages share a read, and then has no further term. A store with the chunks of 29 TiB, but 8 blocks in each, costs 10.3 µs.
In the shape `real` a checkpoint rewrites a large part of the map, so it shares more reads than a real device would.

## Restart

With the chunks and segments of 29 TiB, and 8 blocks in each chunk, a store opens in 1.95 to 2.13 s, and in 2.58 to 2.72 s after a crash, with 1.0 GiB of memory.
Before the directory was loaded in parallel with the chunk summaries, single runs on busier cores took 3.2 and 4.6 s.

That store has a 16th of a dense one's locations. `--page-starts` gives it all 121 million. After 181 checkpoints of random writes, the journal had
up to 7.8 million changes, and their replay was 60% of the directory's load: 230 ns each, for two cache misses. The guess had been RocksDB's
scan of 480 MB. Now a third job sorts the journal by key while the groups load, and the replay is sequential. Alternating runs on 8 cores, in seconds:

| Replay of the journal | After a crash with 103 to 165 MiB of log | With 7 MiB |
|---|---|---|
| Row by row | 6.25, 6.85, 8.32 | 4.92, 5.33, 6.05 |
| Sorted by key | 3.02, 3.69, 3.68 | 2.84, 3.09, 3.47 |

It costs up to 90 MiB at the peak. Dividing the load by replica was not built: it needs range scans, and gains nothing for a few large volumes.

## Traps

Each has a mutation in `tests/mutations/store_rules.toml`.

1. A slow read can find its block reused for a later, uncommitted version of the same page. Blocks carry their checkpoint's number.
2. The batch is durable before the directory changes. A converted row is therefore deleted one checkpoint later, and a reader of a row checks the directory again.
3. Such a row would reappear when its page is deleted.
4. A model reviewer found that a write which the device loses could leave an older copy of the same page, with a valid checksum. Blocks carry their segment's generation.

The crash model runs on thin, preallocated and full stores, also during conversions. Real daemons converted stores with pages in rows, and then survived 16 kills of all hosts.

## Limits

- Snapshot history, segment summaries and zero pages of more than about 150 runs are still rows, which threads read.
- A partly discarded chunk adds a read of its zero page, in parallel with that of the page.
- A store that is not yet converted has no space reserved for its pages.

## Independent review

A reader who had not written the page log went through its checkpoint and crash paths, and found one fault. A read checks a block's
generation (trap 4), but cleaning did not. So it copied the older page behind a lost write into a new block, where every check passed.
The mutation is `verify_cleaned_page_generation`.
