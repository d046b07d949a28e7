# Growing the store's file costs more than anything in the software

## Problem

The first drain at 20,000 writes/s did not keep up. On 8-core VMs with one virtio disk for all hosts,
write p99 was 7.6 to 8.4 ms before the drain and 550 to 850 ms during it, against 2.7 to 3.6 ms for the
floor probe. The probe writes its files out in full first; the store grew a sparse file.

A block trace showed the cause. The disk serves about 30,000 requests/s, one at a time. The probe
issues 19,000 writes and 13,000 flushes per second and 390 metadata writes. A log that writes to holes
adds two synchronous metadata writes to every commit. Writing zeros ahead of the log doubles the bytes
(230 MiB/s more) and still leaves 4,000 metadata writes per second, because a synced write also
flushes what other writes did to the same inode.

## Options

One 1 GiB volume at 20,000 writes/s and 1,000 reads/s on an isolated 32-core VM, three runs of 4 s. The
probe in the same runs had p50 421 to 660 µs and p99 850 to 3,494 µs, typically 1,100.

| Variant | p50, µs | p99, µs | Kept |
|---|---|---|---|
| Thin, writing to holes | 1,630 / 1,466 / 1,516 | 5,243 / 5,014 / 4,522 | |
| Thin, zeros written ahead in 256 KiB slices | 1,073 / 815 / 1,245 | 5,308 / 2,851 / 3,146 | For `dev` clusters |
| The same in 1 MiB slices | 823 / 995 / 1,155 | 4,555 / 3,506 / 4,555 | |
| The same with one commit in flight | 807 / 926 / 971 | 2,703 / 2,703 / 3,506 | |
| The same with segments spread over 64 files | 844 / 741 / 877 | 2,441 / 2,425 / 2,982 | |
| Preallocated | 569 / 614 / 717 | 1,597 / 1,630 / 1,565 | The default of a node |
| Preallocated, one commit in flight | 602 / 668 / 647 | 1,925 / 3,162 / 3,080 | |
| Preallocated, never hedging to the spare | 676 / 586 / 758 | 1,712 / 2,040 / 2,998 | |

A production host gives the store a whole device, so that is the node's default, and such a store also
cleans only when space runs low. A `dev` cluster must start in seconds with little disk, so it stays
thin. Spreading a thin store over 64 files gains about a fifth, since the log's inode then stays
clean. It would give the development mode a disk layout of its own, so it was a throwaway experiment.

Hedging does not hurt even on a shared disk, where I expected it to.

## The drain

Four causes, fixed together, so the gain of each alone is not known. With all four, p99 during a drain
on the isolated VM was 7.1 to 14 ms on thin stores.

- A fill's map entries filled header-only commits faster than two commits in flight could write them.
  The target refused appends, got gaps, and its locality fell back to zero. Full commits no longer wait.
- Fills took the pre-written segments, so each copied byte was written twice and the log got holes.
- The cleaner was either idle or at several hundred MiB/s. Its pace now follows the pressure.
- Copies ran at a fixed 256 MiB/s. See [copy-rate.md](copy-rate.md).

## What growth still costs

Counted, not timed, at 20,000 writes/s and a fill of 200 MiB/s. First on a simulated disk, over 2.5 s:

| | Before | After | Change |
|---|---|---|---|
| Batches into unwritten extents, disk latency up to 0.3 ms | 0 | 0 | |
| The same, up to 3 ms | 158 | 0 | Zeroing stops pausing, and doubles its slices, when one written segment is left |
| `fallocate` calls, each of which blocks the log | 816 | Under 50 | Up to eight segments in a call, instead of 1 MiB |

Then one store on an ext4 of its own, in one run of 2 s on a loaded machine:

| Store | Journal commits/s | With the fill | MiB/s written | With the fill |
|---|---|---|---|---|
| Thin and growing, before | 369 | 1,126 | 187 | 370 |
| Thin and growing, after | 320 | 862 | 192 | 338 |
| Thin at a steady size, after 8 s | 15 to 84 | | 103 to 145 | |
| Preallocated, not yet cleaning | 3 | 13 | 91 | 271 |

A batch no longer changes metadata itself. But each slice of zeros or of a fill converts an extent of the same
inode, and the next batch's sync commits that to the journal. So a growing thin store will not come within 1.2x of a
preallocated one. For under 1% of the batches to be affected, the slices would need about 8 MiB each, and would
delay the log by more than the journal does. Separate files avoid it, but were measured above at 1.3x for p50 and
1.6x for p99, with the zeros still doubling the log's bytes.

## Wrong guesses

- My first "preallocated" experiment was slower than the thin store (p50 1,400 to 1,900 µs). I
  suspected zero detection and the host's page cache, and ruled both out with the probe. The store had
  simply deallocated the file when it formatted it.
- The probe's p99 of 3 to 5 ms with one commit in flight is not the disk. Its polling threads delay
  the kernel's completion workers: with `sched_yield()` in its loop, p99 fell to about 1 ms in most
  runs. remora's reactor yields while it polls.
- Stores that were 70% full could livelock in a drain. A refused fill restarted its chunk, which made
  more garbage, and a 20 ms delay of acknowledgements did not slow a writer with 8 MiB in flight. Now
  a fill repeats only the refused slice, and the delay grows to 250 ms.
