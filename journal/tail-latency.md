# The write p99: what it consists of, and four changes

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

## Fair share

A quiet volume beside one that writes 4 KiB blocks at depth 256. Its write p50 / p99 in µs; alone they
were 540 / 1,250.

| Window beyond the guarantee | Isolated VM, three runs | The other volume, MiB/s |
|---|---|---|
| 128 KiB | 868 / 2,966; 1,122 / 3,637; 872 / 2,851 | 151 to 182 |
| 32 KiB | 975 / 3,195; 791 / 1,819; 942 / 2,343 | 130 |

A guarantee of 96 MiB/s instead of 128 helped a little more, but leaves the main job too little margin.
The window is 64 KiB, between the two, because every store is shared in a real fleet and the window then
limits each volume. The credit has a cost: after a stall of the disk, a saturating volume spends it in
one burst, and the reactor's iteration takes 1 to 2 ms.
