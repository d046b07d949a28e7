# A log-structured store

## Problem

A replica must make 20,000 random 4-KiB writes per second durable with a p99 near the disk's floor.
Every design has a log for that. The question is whether blocks are later copied to a fixed
location, or stay where the log put them.

## Options

From the floor probe (one TCP round trip and a group commit on three copies, 20,000 writes/s, range
over six 3 s runs on an isolated machine):

| Variant | p50, µs | p99, µs |
|---|---|---|
| Log only, one commit in flight | 416 to 513 | 2,900 to 6,400 |
| Log only, two commits in flight | 408 to 622 | 815 to 2,827 |
| Log, and each write also applied in place | 942 to 1,956 | 2,800 to 8,300 |

The disk has a volatile cache and no FUA, so each sync also flushes the in-place writes. Blocks
therefore stay in the log, with two commits in flight. The price is a block map and a cleaner.

The store alone, one replica of 2 GiB, uniform 4-KiB writes, on a machine with other load:

| | Rate | `append()`, mean | `commit()`, mean | Latency, p50 and p99 |
|---|---|---|---|---|
| Poisson arrivals | 20,000/s | 1.02 µs | 0.99 µs | 196 µs, 580 µs |
| 128 in flight | 161,000/s | 0.52 µs | 0.50 µs | 590 µs, 3,907 µs |

The call times include a clock reading, and the checksum verification in `append()`.

## Decisions that followed

These were reasoned, not measured.

- **A secret nonce per run instead of zeroed segments or chained checksums.** One field rejects
  guest data that imitates a header, and commits behind a torn one after a second crash. A chain of
  checksums does the same but cannot be verified across a damaged header, and the commits behind
  that header are the only evidence of whether it had been durable. The cost is a checkpoint at the
  end of every recovery.
- **Fill records are logged at once and validated later.** The first plan queued them until their
  data was synced. That reorders them with a trim, and replay could then restore coverage whose
  blocks were dropped. Syncing each fill write avoids it, at one device flush per 128 KiB.
- **`append()` verifies checksums.** Recovery detects a torn commit by its data checksums, so one
  wrong checksum from a peer would have dropped acknowledged records of other replicas.
- **The log continues in place after recovery.** Starting in fresh segments is simpler, but a store
  that crashed when full has none.
- **Two superblock writes per checkpoint.** With one, either a map database or a data file that is
  one checkpoint old is indistinguishable from a crash between the two writes.
- **Recovery reads whole segments,** not separate summaries as first designed. It has at most about
  two checkpoint intervals to read, and reopening after a run at 20,000 writes/s took 188 ms.

## Written segments ahead of the log

A new store, a 2 GiB replica, ext4 without a journal. The machine's load average was up to 30, so
only p50 means much; the first of three rounds at 20,000 writes/s was unusable (p50 above 2 ms).

| Pool | p50 at 1,000/s, µs | p50 at 20,000/s, µs | Peak, writes/s |
|---|---|---|---|
| None: commits write to holes | 315, 336 | 809, 513 | 128,000, 149,000 |
| 24 MiB, 256 KiB per ms | 226, 212 | 404, 231 | 157,000, 159,000 |
| 24 MiB, 1 MiB per 4 ms | | 386, 193 | |
| 24 MiB, 4 MiB per 16 ms | | 192, 233 | |

The pool is worth about 100 µs per commit even at a low rate. The slice sizes could not be told
apart. While the file grows, the zeros double the bytes written; once segments are reused they stop.

## Cleaning at 70% full

A 3 GiB store with 2,150 MiB live, and 256 MiB with 170 MiB, on the same busy machine.

- With a checkpoint interval of 1/32 of the capacity, 20,000 writes/s met refusals and a p99 of
  390 ms in one run. With 1/64 and thresholds of 6, 4 and 2 intervals the next run had none, and a
  p99 of 4 ms. The load differed between the runs, so this is weak evidence.
- A writer with 128 requests in flight outruns cleaning. Without backpressure it was refused (each
  retry counted) 150,000 times in 8 s at 98,000 writes/s, and in the small store 1,129,000 times at
  48,000/s. Delaying acknowledgements removed every refusal, at 71,000/s and 40,000/s. Delaying the
  commits instead would also delay the checkpoints that free the space.
- Backpressure alone did not suffice in a simulated small store: four parallel relocations took the
  last segments above the reserve before a checkpoint freed their victims. They now leave two free
  segments each.
- Still open: open-loop 20,000 writes/s into the 256 MiB store was refused at times, since delaying
  acknowledgements does not slow such a writer.
