# The block map

## Problem

A host has up to 7.5 billion blocks, so the map cannot stay in memory, and a write must not wait
for it. Cleaning also needs each segment's live count, which requires the *old* address of every
overwritten block: some read of the map per write is unavoidable.

## Options

Only the chosen one was built and measured.

| Option | Why not |
|---|---|
| One RocksDB row per block | A lookup and an insertion per block, also for sequential writes |
| One row per 4 MiB chunk | A random write rewrites over 10 KiB of map |
| Merge operands | Avoid the read, but live counts need it anyway |
| A hand-written LSM tree | Only justified if RocksDB's numbers ruled it out |
| **One row per 64 blocks, merged at checkpoints** | |

RocksDB 7.8 without a write-ahead log, one flushed batch per checkpoint. Uniform 4-KiB writes to one
replica for 3 to 10 s, on a machine with other load. CPU is that of all threads but the event loop.

| Replica | Writes/s | Background CPU per write |
|---|---|---|
| 2 GiB | 20,000 and 161,000 | 4.4 and 4.6 µs |
| 500 GiB, thin: nearly every write changes its own page | 20,000 and 126,000 | 7.7 and 7.8 µs |
| 16 TiB, thin | 121,000 | 7.7 µs |
| 2.1 GiB in a 3 GiB store, cleaning | 20,000 | 19 to 29 µs |

That keeps up with the peak rate on about one core, so RocksDB stays. The last row is high because
a small store checkpoints often, and each checkpoint rewrites most pages of the replica. Its profile
is flat: no function has more than 6% of the update thread. The largest map measured had 89 MiB;
[larger ones](map-at-scale.md) led to patches instead of whole pages.

## Jobs instead of an asynchronous key-value interface

The first sketch had asynchronous get and put. The merge would then run on the event loop, in
slices, as a state machine. Passing a deterministic *function* to the database instead makes the
merge sequential code on another thread, and the simulator still runs it. The event loop only
applies the frozen delta to cached pages afterwards.

## Wrong guesses

- Written chunks were one interval set, "changed only by a chunk's first write". On a thin 500 GiB
  replica most writes are first writes, and insertion is linear: `commit()` averaged 1.8 µs with a
  p99 of 17 µs after 630,000 writes, and grew. With a bit mask per 64 chunks the p99 is 7 µs on a
  16 TiB replica, where nearly every write also allocates a group of summaries.
- A pooled memory resource under Abseil's B-tree fails under AddressSanitizer, because the tree
  leaves freed nodes poisoned. That build bypasses the pool.
- Linking RocksDB dynamically added 5.9 ms to the start of every process.
