# A full file system pauses a store

## Problem

`ENOSPC` from a thin store's file took the store out of service until a restart, reads included. From a map, it
aborted the daemon in RocksDB's logger.

## Options

Only the chosen ones were built.

| Data file | Why not |
|---|---|
| Only repeat the failed write | Every flush waits behind that commit, so heartbeats stop, and then reads. It remains the fallback, for copy-on-write file systems. |
| Let the log take only pre-written segments | Bulk writes would run at half the device's speed |
| A ballast file | On a shared file system, another store takes the freed space |
| **Reserve segments with `fallocate`, and refuse data while some remain** | |

| Map | Why not |
|---|---|
| RocksDB's `Resume()` | Not every background error is recoverable |
| **Repeat the write below RocksDB, at the same offset** | A compaction that waits keeps its partial output |

## Opening

RocksDB writes a new manifest when it opens, and a store serves only after two checkpoints. So a restart on a full
file system left the store out of service until another restart.

| Option | Why not |
|---|---|
| Open the map read-only | The new log nonce and boot count must be durable before the store answers |
| Give it the pool's segments | Only the open map says which are free, and a preallocated store has none |
| **A reserve file beside the map, and repeat an opening that finds no space** | |

Unlike the ballast file above, it shrinks by 32 KiB for each failed write, so others find nothing to take. A run
uses at most half of it, because the restart may come long after the file system has filled.

## Thin stores' metadata

The pool kept 1.5 intervals of free segments. A checkpoint that freed more made it deallocate segments and then
write zeros to others. It now keeps what the last one to two seconds used; a test counts the metadata changes.
The effect on latency was not measured. While the file grows, [its cost](file-growth.md) remains.

## Wrong guesses

- I took `fallocate` of a whole segment for instant. On tmpfs it allocates the pages under the file's lock, which
  the event loop's own writes need. The stall detector showed those blocked for 2 to 9 ms on a loaded machine. It now
  runs in slices of 1 MiB there; that was not measured again.
