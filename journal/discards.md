# Discards of free segments

## Problem

A store on a block device never told the SSD what was free. After a drain or a deletion, the drive kept copying terabytes of dead data in its own garbage collection.

## Decisions

No real SSD was available, so nothing here is a measurement of flash. The tests use a simulated disk and a loop device.

| Question | Chosen | Rejected |
|---|---|---|
| The call | `BLKDISCARD` on a worker thread | `fallocate`, as for files. On a block device it promises zeros, which the store does not need and not every drive offers. |
| The pace | A pause of 200 times the last discard's duration, and 1 ms without guests | A fixed rate. Drives differ by orders of magnitude; this keeps a discard in flight for 0.5% of the time on any of them. |
| Which segments | The highest free ones, except two cleaning rounds | All. The log reuses its header segments after each checkpoint. |
| Garbage inside segments | Not discarded | Recycling overwrites those blocks soon, and each would be one request. |
| Preallocated files | Not discarded | A hole makes the next synced write change metadata; see [file-growth.md](file-growth.md). |
| After an error | No more discards until the store reopens | Continuing. A model reviewer noted that it would log 1,000 errors a second. |

A segment leaves the free list during its discard, which could otherwise overtake a write. The mutation is `discard_excludes_writes`.

## Limits

- Nothing records a discard, so a restart repeats them. It omits the segments above the highest one with live data.
- A store collects garbage only when few segments are free. One that is overwritten for long enough has nothing to discard, however little is live.
