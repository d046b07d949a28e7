# A host's threads, and where the bottleneck went

All figures are from one 32-core VM with stores on tmpfs, and are single runs unless stated.

## The decision

Stores and volumes each belong to one thread, and a connection moves to the thread of the store or volume that it
names. Passing each request through a queue instead would have cost every remote write two more thread crossings.
Volumes run apart from stores, so that the local append overlaps the round trip. `io_thread_count = 1` is the
other placement. [write-roofline.md](write-roofline.md) compares them, and continues from here.

| Write p99 across a drain, ms | 0203682 | Threads and batched frames |
|---|---|---|
| `small`, alternating | 1.54, on 5.0 cores | 0.28, on 7.6 cores |
| `large` | Did not finish | 0.23, 0.30, 0.33 |

## Following the bottleneck in `busy`

| Step | Result |
|---|---|
| Threads alone | 40,000 of 80,000 writes/s were served before the drain. |
| A semaphore instead of a condition variable in the worker pool | Already in that run. The stall detector had shown the store's thread blocked for half of each batch of reads. Not timed alone. |
| Profile | The store's thread spent 47% of its time waking map threads, one wake-up for each read of an uncached page. |
| It reads pages from RocksDB's block cache itself | All 80,000 writes/s, with a p99 of 3.5 ms before the drain. The lookups take 20% of that thread, `pwrite` 15%, appends 13% and `pread` 8%. A volume's thread spends 54% in `sendmsg` and `recv`. |
| With neighbours of 20 GiB, first 12 s of the drain | p99 82 ms for the databases, but 9 ms for their neighbours. The delay window took the others' queue for its own, and shrank below the database's rate. |
| The window always allows 96 MiB/s | p99 8 ms. |
| Full size again | p99 29 s. I first blamed the block cache's size. The logs show stores without free space, from the drain's first seconds on: see [store-under-a-full-host.md](store-under-a-full-host.md). |

The guaranteed rate has a price: once saturating volumes times 96 MiB/s reach a device's rate, its queue is no longer
short. The unit test with four such volumes on 390 MiB/s had 3.5 to 4 times the base latency, and now uses three.

## Pipelined commits on a disk

A drain of 256 MiB, three alternating rounds, p99 in ms. The floor with four members and a copy had 5.1, 2.8 and 1.6.

| A commit is pipelined from | p99 across the drain |
|---|---|
| **32 KiB** | 3.7, 1.2, 1.3 |
| 128 KiB | 7.0, 2.3, 2.2 |
| 512 KiB | 1.4, 2.1, 1.4 |

The disk's noise exceeds any difference, so the value that the delay window needs stays.
