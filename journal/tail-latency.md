# The write p99: what it consists of, and what lowered it

## Problem

At 20,000 writes/s the p50 equalled the floor probe's, and the p99 was 1.5 to 2.2 ms against the
probe's 1.1 in its good runs. All figures are from 32-core VMs with one virtio disk for every host,
unless they say otherwise.

## What the traces showed

| Source | Evidence | Share of the time |
|---|---|---|
| The map's table files | Each checkpoint wrote 1.3 MiB in one request, which stalled the log for 0.7 to 1.2 ms. Each deleted table was a discard of 0.5 to 4.6 ms. | About 1% |
| Two polling threads on one core | After blocking in a submission, a reactor woke on a core where another one polled, and stayed for 10 to 60 ms. Its iterations then took 250 to 700 µs. | 1 to 3% |
| Bursts of background requests | A fill's slice of overwritten data is up to 32 reads, issued at once. The disk serves one request at a time. | During copies |
| The virtual disk itself | Flushes of 2 to 10 ms, which the probe sees too | 0.2 to 2%, in phases of seconds to minutes |

With the map on tmpfs, pinning the reactors and the guest to cores of their own gave a p99 of 1,343
and 1,004 µs, against 2,277 and 2,130 unpinned, in alternating runs of 5 s.

## Changes

1. **Leave a shared core.** Once a millisecond a polling reactor compares its processor time with the
   elapsed time. Pinning was not chosen: it needs configuration, and several dev clusters share cores.
2. **A 100 µs scheduler slice** for the reactor, so that it preempts others when it wakes.
3. **Write table files in 64 KiB slices.** `bytes_per_sync` never covers a file's last MiB, and these
   files were little larger. The map's patches ([block-map.md](block-map.md)) later made them smaller.
4. **A window for background disk requests**: three small ones or one large one while guests are
   active, growing with the wait of the oldest.

### A mistake

The first version of 1 always moved, and slept only after four contended samples. With five daemons on
eight cores every other core is busy too: the p99 during a drain rose from 29 to 49 ms (medians of 16
runs). It now moves only if at most half of the cores have a runnable thread, and otherwise sleeps.

## Each change alone

A drain of 512 MiB at 20,000 writes/s. "Typical second" is the median of the one-second p99s. Medians
in µs.

Six runs on an isolated VM. The probe's p50 was 513 and its p99 1,120.

| Variant | p50 before | p50 during | p99 during | Range of that p99 | Typical second |
|---|---|---|---|---|---|
| 0.1.0 | 803 | 1,006 | 3,560 | 2,736 to 7,012 | 3,360 |
| All changes | 826 | 1,020 | 6,790 | 2,114 to 125,305 | 3,180 |
| Without 1 | 746 | 1,150 | 6,680 | 3,883 to 81,265 | 4,500 |
| Without 3 | 834 | 1,240 | 10,190 | 3,523 to 438,305 | 5,050 |
| Without 4 | 801 | 1,006 | 6,390 | 4,227 to 137,363 | 3,200 |
| Deleting tables in 128 KiB steps (not kept) | 887 | 1,212 | 11,880 | 3,047 to 31,195 | 3,600 |
| Never polling (not kept) | 1,196 | 1,475 | 13,190 | 5,079 to 250,610 | 5,890 |
| Always writing to the spare too (not kept) | 914 | 1,426 | 7,610 | 2,933 to 1,098,908 | 4,100 |

These runs decide little. Each wrote and deleted 20 GB within half a minute, the disk's slow phases
dominate, and 0.1.0 always ran first after a pause, which favours it. Only the p50 of polling (30% lower
than sleeping) and of hedging (28% lower than four members, during the drain) are beyond the noise.
Change 4 shows no gain here.

Twelve runs on 8-core VMs, 256 MiB:

| Variant | p50 before | Typical second before | p50 during | p99 during | Typical second during |
|---|---|---|---|---|---|
| 0.1.0 | 747 | 4,677 | 1,298 | 19,857 | 7,372 |
| 1, 3 and 4 | 667 | 3,580 | 1,046 | 11,764 | 6,373 |
| The same with 2 | 704 | 2,683 | 1,042 | 9,306 | 5,185 |
| 1 and 3 | 735 | 3,545 | 1,216 | 11,124 | 6,127 |
| Never polling | 878 | 4,157 | 1,278 | 8,028 | 6,250 |
| Never polling, with 2 | 897 | 3,961 | 1,233 | 10,125 | 6,291 |

Here 4 lowers the p50 during the drain by 14%, and 2 the typical second by a fifth. So 4 stays, on thin
evidence.

## The slow phases

I guessed that the hypervisor throttles dirty pages, and that the probe escapes because it rewrites
1.5 GiB while the stores sweep 20. A probe with 12 GiB of files had a p99 of 1.3, 1.5 and 1.9 ms, against
1.3, 1.5 and 1.1 with small files. So the working set is not it.

My second guess was cleaning, which begins about eleven seconds into the demo's drain, just when the
backlog does. I made the cleaner's concurrency and its share of the background window follow its
pressure. Then I counted, each second, cleaned segments, delayed acknowledgements and the disk's traffic.
In six of six runs, on stores of 4 and of 6 GiB, the backlog began with no segment cleaned and no
acknowledgement delayed. Instead the disk's writes fell from about 490 MiB/s to a flat 350, and its flushes
rose from 90 µs to 500 or more. It is a limit on sustained bandwidth, which the probe's 300 MiB/s stay
under. The cleaner's change stays, since the window could otherwise starve it; its gain was not measured.

The same counts showed a real defect. After the drain, three logs need under 300 MiB/s, yet the disk stayed
at 350 and the backlog did not shrink: every member was late, so every write also went to the spare. The
owner now hedges only when the spare can complete a quorum. Four alternating runs each, p99 in ms:

| Hedging | During the drain | After it | MiB/s after it, while the disk is slow |
|---|---|---|---|
| Whenever a member is late | 5.1, 102, 1,510, 1,015 | 6.6, 186, 1,292, 1,091 | 347 to 445 |
| Only if that can help | 810, 156, 405, 3.0 | 776, 186, 315, 10.5 | 250 to 359 |

During the drain, four logs and a copy still exceed the limit. Waiting a minute after the preallocation
changed nothing in three runs: the limit still came about 12 GiB after the load began.

The fair share turned such a phase into a backlog. Its credit was 5 ms of 128 MiB/s, so a database
that needs 78 MiB/s caught up at 50 MiB/s at best. The credit is now 100 ms. On the 8-core VMs above,
that made no measurable difference (11,764 against 7,061 with 5 ms, typical second 6,373 against
6,586); none of those runs had a long stall.

## Commits in flight

The floor probe is better with two commits in flight than with one, so the store began with two. But a
disk without FUA runs one flush at a time. Both commits then end with the same flush, the first takes
the whole backlog, and the second carries one write and a 4 KiB header.

A drain of 384 MiB with four neighbours on an isolated VM, in three sittings of six shuffled rounds.
Medians in µs, with each sitting separated by a slash. The probe's p99 was 1,597 / 4,070 / 985.

| Variant | p50 during | p99 during | Typical second | Steady load alone, p50 and p99 |
|---|---|---|---|---|
| Two | 868 / 958 / 1,058 | 3,645 / 10,190 / 2,842 | 2,033 / 2,895 / 2,322 | 612 and 1,658; 679 and 2,134 |
| **One** | 927 / 923 / 1,052 | 2,416 / 2,318 / 2,400 | 2,224 / 2,265 / 2,359 | 626 and 1,585; 643 and 2,236 |
| Three | 995 | 3,358 | 2,539 | |
| Two, the second after half a commit's time | 958 | 4,071 | 2,121 | 686 and 1,392 |
| Two, as a write and then `fdatasync` | 1,372 | 2,973 | 2,887 | 841 and 4,210 |
| Two, with fill slices of 32 KiB | 993 | 3,514 | 2,678 | |
| Two, with a minimum copy rate of 24 MiB/s | 948 | 2,711 | 2,088 | |
| Two, never hedging | 989 | 3,006 | 2,375 | |

One commit has the same p50 and fewer bad runs. I expected two to win once each host has its own disk.
On four 8-core VMs (512 MiB, no neighbours, six alternating runs) it lost every pair. In ms:

| In flight | p99 before | p99 during | p50 during |
|---|---|---|---|
| Two | 28, 25, 12, 14, 13, 33 | 120, 211, 104, 128, 122, 336 | 24, 69, 14, 5.9, 5.2, 42 |
| One | 31, 13, 68, 8.3, 7.6, 6.8 | 59, 32, 11, 43, 13, 67 | 5.5, 5.0, 3.0, 3.8, 3.2, 3.7 |

The two variants were two clusters on the same machines. I did not find out why the gap is so large
there; fewer commits also mean fewer packets for tunnels that are near saturation. The parent of 7878fd7
has two. A device that completes synced writes in parallel and slowly, such as a network disk, should
prefer two; none was measured.

The separate `fdatasync` was meant to stop a rare inline flush on the reactor's thread. Waking io_uring's
worker for every commit costs more.

## The inode block and the completion core

I had blamed the remaining tail on the disk. A trace of every block request showed that a synced write is
two round trips of about 100 µs, with a kernel thread between them. Two things stretched it.

**The stores' inodes shared a block.** Once per timer tick a write changes the file's modification time,
and ext4 without a journal then writes the inode's block inside the sync. The five logs of a dev cluster
were created together, so they shared that block and wrote it one after another. Nine of the ten slow
commits that I inspected contained such a chain. `dev up` now sets `chattr +T` on the parent of the data
directories. In one run each, with a trace only before, the p99 before a drain fell from 1,417 to 1,171 µs.
Real hosts share no file system, so this only makes the one-machine figures more like theirs. Two of the
probe's three files shared a block too. I found no safe way to avoid the inode's write itself.

**Our own threads ran on the disk's completion core.** The disk has one queue, so one core runs every
such kernel thread. A thread that waited for the disk tends to wake there. A RocksDB flush then held it
for 1 to 3 ms, about once a second, and a polling reactor once for 80 ms, which delayed writes by 45 ms.

Synced writes at depth 3 beside a thread on that core that computes for 2 ms of every 8, two runs:

| That thread | p99, µs |
|---|---|
| Default policy | 2,310; 2,408 |
| A slice of 100 µs, as inherited from the reactor | 2,310; 2,408 |
| `SCHED_BATCH`, nice 19, a slice of 100 ms | 2,211; 2,039 |
| `SCHED_IDLE` | 2,211; 2,310 |
| Yields every 100 µs | 468; 505 |

I had expected a priority to fix it. RocksDB cannot be made to yield, so the daemons now remove that core
from their affinity. The p99 of a drain fell from 3,244 to 1,589 µs, and its seconds with a p99 above
3 ms from 7 of 12 to the one with the migration (one run each, both while switching the variants below).

## Variants inside one drain

Runs differ more than variants, so a temporary build switched the variant every 100 ms in all daemons.
In µs; "typical" is the median of the periods' p99.

| Variant | p50 | p90 | Typical p99 |
|---|---|---|---|
| Three small background requests at once | 862 | 1,203 | 1,448 |
| **One** | 818 | 1,107 | 1,405 |
| One, with slices split into 32 KiB | 843 | 1,144 | 1,375 |
| The same, never hedging | 817 | 1,131 | 1,316 |
| Three, and disk submission before the acknowledgements | 863 | 1,174 | 1,435 |
| Copy paused | 717 | 966 | 1,147 |

Two more were no better over six drains on another VM: 200 µs instead of 20 between the slices that retire
a checkpoint's delta, and at most one send per member in 100 µs.

## The probe has the slow phases too

The probe normally runs for seconds, on small files. With a drain's traffic (four members, a copy of
64 MiB/s), files of 4 GiB and 35 s, each of three runs had a phase of 5 to 10 s with a one-second p99 of 5 to
56 ms. Their whole p99s were 12.0, 6.7 and 21.9 ms, and those of the other seconds about 1.2. Whether a drain
meets such a phase is therefore chance. My guess is the hypervisor's writeback.

All of these changes together, against their parent 9c17041, in three alternating runs of the demo. Only
the first round had a hypervisor with free cores.

| | p99 during, ms | Typical second, ms | p99 after, ms |
|---|---|---|---|
| Parent | 8.4, 4.2, 17 | 3.5, 3.8, 4.9 | 1.4, 2.0, 3.3 |
| After | 2.1, 600, 8.0 | 2.0, 7.3, 4.1 | 121, 15, 1.1 |

So the gain shows in the quiet round only. Both backlogs were in the new build. The parent has had such
backlogs in other runs, but three runs cannot show that they have not become more frequent.

## Why the drain stays above the floor

With five hosts on one disk, the disk is never idle: commits grow until they fill its time. A drain adds
a fourth log, so each cycle is longer, whatever the copy rate: halving that changed nothing above. The probe
with four members and a copy of 64 MiB/s has a p50 of 628 µs instead of 490.

Two ways to avoid the fourth log were rejected without being built. Not sending the stream to the retiring
member keeps every block on three hosts, but leaves two complete copies for the hours of a relocation.
Sending the incoming member only writes to chunks that it has copied loses the local reads of new blocks,
and needs coverage with a gap per skipped write.

## Fair share

A quiet volume beside one that writes 4 KiB blocks at depth 256. Its write p50 / p99 in µs; alone they
were 540 / 1,250.

| Window beyond the guarantee | Isolated VM, three runs | The other volume, MiB/s |
|---|---|---|
| 128 KiB | 868 / 2,966; 1,122 / 3,637; 872 / 2,851 | 151 to 182 |
| 32 KiB | 975 / 3,195; 791 / 1,819; 942 / 2,343 | 130 |

A guarantee of 96 MiB/s instead of 128 helped a little more, but leaves the main job too little margin.
The window was 64 KiB, between the two, because every store is shared in a real fleet and the window then
limits each volume. The credit has a cost: after a stall of the disk, a saturating volume spends it in
one burst, and the reactor's iteration takes 1 to 2 ms.

That design left a quiet volume at nine times its own p99. I blamed those bursts, but the guarantee itself
was the cause: when the shared disk delivers less than 3 × 128 MiB/s, a saturating volume always has
credit, and queues its whole depth. Beside depth 384, medians of six runs; alone the p99 was 1.1 to 1.3 ms:

| Variant | Write p50 / p99, µs | Read p99, µs | The other volume, MiB/s |
|---|---|---|---|
| Guarantee of 128 MiB/s, window 64 KiB (0.2.0), two sittings | 1,005 / 9,076; 997 / 7,684 | 3,211; 2,629 | 149; 147 |
| 96 MiB/s, 32 KiB | 923 / 3,047 | 995 | 123 |
| No guarantee, 64 KiB | 843 / 2,695 | 866 | 119 |
| No guarantee, 128 KiB | 956 / 3,039 | 1,105 | 170 |
| Credit only while nothing waits, window from the mean latency | 882 / 3,022 | 901 | 130 |
| **The same with one commit in flight** | 866 / 2,342 | 878 | 134 |

A fixed window would starve a database on a 3 ms network, so it is 96 MiB/s times the mean commit
latency. A first version used the shortest latency instead, and measured 14,434 µs. I took that for a
window that inflates itself, and changed the formula. The larger cause was a bug in both: the nanoseconds
between two requests of a burst were enough credit to admit the next. The unit test's clock had stood still.
So the two formulas were never compared fairly.
