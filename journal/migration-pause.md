# The pause when many VMs migrate at once

## Problem

With a host's 48 VMs moving together, the pause reached 52 ms with a prepared `volume migrate` and
144 ms unprepared. One switchover by first write had a p99 of 10 to 12 ms, against a goal of 5.

## Method

Temporary timestamps at 14 steps, joined across processes, and `perf` restricted to the pauses. Unless
stated, five hosts on 14 cores of a busy machine, one disk, and:

```sh
remora-bench migrate --vms 48 --count 4 --size 1MiB --write-rate 50 --read-rate 50 --polling off --mode M
```

The noise is large: one binary had a p50 of 53 ms on a busy machine and a near-identical one 72 ms on an
idle one. Starting 48 empty programs at once takes 15 to 21 ms.

An unprepared burst cost 1,630 ms of CPU time: etcd and its clients 610, the commands 460, the reactors
400, TLS handshakes 77. After the changes it cost 640: 110, 300, 180 and 0.

## Changes

| Change | Gain by itself |
|---|---|
| Hosts batch concurrent etcd requests | 570 requests in the pause became 130. A read took 2.5 ms instead of 25, a swap 4.5 instead of 20. p50 132 → 97 ms. |
| The descriptor table grows before threads start | Removes stalls of 26 to 76 ms in the reactor and in the load generator. |
| Hosts connect in advance | No handshake in the pause; they were 63 to 77 ms of CPU time. Its latency gain was not isolated. Costs 75 KiB per peer. |
| [Static libstdc++](cli-start-up.md#static-libstdc) | 3 ms per command, 11 ms for the slowest of 48. |
| The record follows a handover after 50 ms | p50 68 and 70 → 58 and 56 ms. |
| The planner adds an unprepared migration's replica | p50 61 and 69 → 58 and 56 ms. |
| The leader batches its reads | Not isolated. Before it, 192 preparations made a read take over 100 ms. |
| The wait for a late member is 0.5 ms, not 2 | That step's p90 with 48 VMs was 0.7 to 1.4 ms, and is 0.6. One VM's p99 of the step was the whole 2 ms. |

I took the stalls for disk latency at first, because commits seemed slow too. The reactor's wall time
against its CPU time, and then stacks at `sched_switch`, showed `accept4` in `expand_files`, which waits
for an RCU grace period if the process has threads.

Batches are flat transactions. Nested ones would spare the retry after a conflict, but a failed flat
transaction already returns every key, so it tells each caller its own outcome and doubles as a read.

| Alternating runs, p50 / maximum in ms | 0.2.0 | After |
|---|---|---|
| Unprepared | 100 / 160; 106 / 157 | 77 / 104; 72 / 103 |
| Prepared | 62 / 101; 66 / 104 | 46 / 60; 46 / 79 |

On 32 idle cores, with sockets on tmpfs: unprepared 70 / 85, prepared 43 / 58, first write 15 / 28. So
both modes with a command still missed 50 ms.

[Delay loading](cli-start-up.md#delay-loading), since removed, came next, with the load generator's fixes
[below](#stalls-outside-the-pauses). Three alternating pairs on 32 idle cores, with `--warm-up 0.5`.
Half an hour after the first pair, the same old binary took twice as long. The last two runs of the new
one also contain changes to the fill and to the daemon's affinity.

| p50 / maximum in ms | Before | After |
|---|---|---|
| Unprepared | 31 / 36; 65 / 79; 85 / 110 | 27 / 38; 79 / 96; 67 / 78 |
| Prepared | 19 / 26; 36 / 50; 42 / 58 | 15 / 23; 29 / 49.6; 37 / 49.4 |
| First write | 9 / 17 | 8 / 12; 19 / 27; 18 / 33 |

The prepared median gains 4 to 7 ms. The unprepared gain is within the noise, and whether that mode
meets 50 ms depends on the machine's speed.

## What remains

- In traced unprepared bursts of about 40 ms, before delay loading, the commands' start occupied every
  core for 10 to 12 ms. The destination's reactor was then busy for 25 to 30 ms, with no dominant
  function: `sendmsg` had a fifth of its samples and the creation of sockets a sixth.
- The destination's read of the record takes 5 to 9 ms in a burst. The leader could send its cached
  record, and the source refuse any other revision. That moves the check against delayed commands, which
  is too much risk for a tenth of the pause.
- On ext4 without a journal, `bind` takes 250 µs in `recently_deleted`: 24 ms for 96 sockets. The
  package's sockets are on tmpfs, so I left it.

## One switchover at 20,000 writes/s

It has three serial synced commits: the guest's last writes, the release, and the first write. The
medians on disk are 0.46, 0.33 and 1.09 ms, and all other steps take 0.6 ms together.

| 200 migrations, ms | p50 | p99 | Maximum |
|---|---|---|---|
| tmpfs | 1.3 | 2.6 | 2.7 |
| Disk | 2.5 | 10.9 | 17.5 |
| Disk, between two hosts that have copies | 1.9 | 9.1 | 48 |

The slow pauses that I inspected coincide with commits of 3 to 24 ms on several hosts at once, also
without copies. So the tail is the shared device's. I expected etcd's sync to cause it, but delaying the
swap did not change the p99. Sending the first write behind an uncommitted release would save one
commit of three, for a change to the rule that the handover's safety rests on.

## 64 hosts

The first run on 32 cores had a pause of p50 463 ms, nearly all in commits of 100 to 300 ms. Sixty
stores with a `copy_rate_min` of 64 MiB/s each shared a disk of 900 MiB/s, so `dev up` now divides that
rate. The next run, on 14 cores, had p50 60 ms and at most 188 ms.

That gain did not last: two later runs had p50 1,762 ms (32 idle cores) and 1,300 ms (14 overloaded
ones). Their writes were already slow before the drains, and the second wrote only 450 to 620 MiB/s,
which suggests the disk's throttling after sustained writes. But the fair share and the copy throttle
had also changed by then, and I did not separate the two causes.

A later pair of runs with small volumes and a fixed copy rate clears those changes: pause p50 23 against
35 ms for 0.2.0's code, and the database's p99 during the drains 53 against 826 ms.

## Stalls outside the pauses

With 64 hosts on tmpfs, all guests stalled for about 100 ms in the first second of the drains, with a
large send delay. I suspected a retry after `kRetryDelay`, the descriptor table and the reactor. The
method was `perf record -a` with `sched_switch`, `sched_waking` and `cpu-clock`, summed for each thread
as running, runnable and uninterruptible time per 40 ms, and then stacks at uninterruptible switches.
Tracing itself lengthens the stalls.

**The load generator waited for `mmap_lock`.** Its three I/O threads were uninterruptible for 73 to
113 ms each, and up to 61 ms at once, always in `mprotect` from malloc. A backlog allocates request
buffers, glibc grows a thread's heap in small steps, and meanwhile 192 threads map their stacks and
start commands. `reserve_heaps()` removed every such wait from the trace. By itself, in a traced pair, it
lowered the neighbours' slowest write from 123 to 27 ms, and the database's p99 from 137 to 72 ms.

**The generator ran 192 `volume show` commands at once** after the switchovers, which took up to 15
cores. They are now sequential for each host. That gain was not isolated.

**The machine is saturated during the preparations.** That remains. In 0.4 s of one trace, TLS
handshakes took 1,750 ms of CPU time, etcd 960 and its clients 410, beside the 192 commands. Hosts connect
in advance only for foreground traffic, not for copies. The database's I/O thread waited for a core for
35 to 55% of that time, against 20% before, and the owner's reactor for 10 to 20%. In another trace that
reactor was idle in 4 of 387 samples, with no dominant function besides `sendmsg`.

| Untraced runs, ms | Database p99 before | During | Neighbours' slowest write |
|---|---|---|---|
| Before the fixes | 0.7 | 80 | 78 |
| After them | 12; 1.3\* | 47; 71\* | 27; 25\* |
| `--polling on` | 2.0; 1.1\*; 2.0\* | 33; 72\*; 80\* | 29; 24\*; 31\* |
| I/O threads with a time slice of 100 µs | 0.7 | 81 | 22 |
| I/O threads under `SCHED_FIFO` | 11; 15\* | 21; 142\* | 40; 28\* |
| Cheaper handshakes, with `OPENSSL_CONF=/dev/null` | 1.4 | 27 | 24 |
| Separate cores for hosts, guests, commands, and etcd with the placement service | 1.5 | 15 | 47 |

\* A later build, which fills 32 chunks at once. The builds were not alternated, so I cannot tell its
effect from the machine's drift.

So the neighbours' stall is gone, but a gain for the database's p99 is not established. No scheduling
variant was kept. `SCHED_FIFO` looked best after one run; the second refuted that, and both had a p99
above 10 ms without any drain. Separate cores lengthened the longest pause to 55 ms. Preparing fewer VMs
at once would change the workload, so I did not try it.

Two other causes of single slow seconds appeared in the samples. The kernel kept the owner's reactor and
the database's I/O thread on one core for 50 to 80 ms while most cores were idle. And one virtual CPU
had no samples for 20 ms, presumably because the hypervisor did not run it.

On one disk, a tenth of the load had a pause of p50 132 ms with a memory copy of 0.5 s (and
`SCHED_FIFO`), and 20 ms with one of 3 s.

## Across a network

[The audit](promise-audit.md) of 9809d87 timed one VM's pause on seven hosts: virtual machines of 8 cores, joined by tunnels, whose
speed varies. etcd and the placement service had an eighth, at the same distance. The measured round trips were 4.9 to 6.7 ms
when set to 5, and 3.0 to 4.7 when set to 3. At 100 IOPS, etcd's mean sync took 23 ms instead of 1.

A volume of 500 GiB with 64 MiB of data moved to the next host every 1.5 s, and the modes alternated. Its owner sent 1,000 writes/s until
10 ms before the pause. A running process on the destination timed `remora volume migrate` through the host's command socket,
the NBD connection and one write of 4 KiB. A preparation began 0.8 s earlier. Each cell has 30 migrations.

| p50 / maximum in ms (pauses over 50 ms) | First write | Prepared `migrate` | Unprepared `migrate` |
|---|---|---|---|
| 5 ms | 22 / 31 (0) | 45 / 65 (6) | 56 / 68 (27) |
| 5 ms, etcd at 100 IOPS | 25 / 34 (0) | 46 / 62 (8) | 62 / 83 (29) |
| 3 ms | 17 / 77 (1) | 36 / 48 (0) | 49 / 66 (11) |

| Medians of the second row, ms | First write | Prepared `migrate` | Unprepared `migrate` |
|---|---|---|---|
| Command | | 38 | 52 |
| Connection | 1.0 | 0.7 | 0.7 |
| First write; an ordinary one took 6.7 | 24 | 7.4 | 9.0 |

So at 5 ms both modes with a command miss 50 ms. The slow etcd added 2 to 5 ms to the medians, far less than one of its syncs; the rows were not
alternated. `remora --version` alone took 7.4 ms on these machines.

The first write of 77 ms spent 52 ms between the source's release and the destination's service. Neither daemon logged a stall then, and the cause is
unknown. The next longest took 24 ms.

## Taking etcd out

Every claim now skips one epoch, so each owner has the next one reserved without writing that down. The question was where a takeover learns the successor's name.

| Option | Round trips of the pause | Outcome |
|---|---|---|
| In the release record | 5 | Changes two stored formats. Not built. |
| The source sends it to the members beside the release (3cab3eb) | 5 | A review showed a `migrate` that failed, because the source had crashed, taking effect a minute later. |
| **The destination sends it, and serves once three hosts have it** | 6 | A release that no destination accepted is void. |
| The same, but the command returns before that | 5 | A successful command could be undone. Not built. |

The last two decide the miss at 5 ms: one round trip less would put the median near 50 ms, but only by giving up one of those guarantees.
The model found that a destination must not record itself before it has served, and the simulator that it left a displaced preparation waiting for ever.
On tmpfs, 48 unprepared migrations at once have a longest pause of 41 ms, and `busy` has 29.

## At a round trip of 3 ms

On 21 separate machines, 35 of 144 pauses exceeded 50 ms, the longest with 451 ms. An ordinary write took 8 ms there before the drain, and 20 during it.

**The switchover itself is short.** `MigrationPauseTest` gives the simulator a round trip of 3 ms, handshakes of two round trips, and syncs of 0.3 ms.

| From the source's last reply to the first write | Round trips | Syncs | ms |
|---|---|---|---|
| First write. At the start of the copy, 3 of 24 seeds wait for one more sync | 3 | 2 | 9.7 |
| The same, if that write is smaller than a block | 4 | 3 | 13.3 |
| Prepared `migrate` | 5 | 2 | 15.7 |
| Unprepared | 9 | 3 | 27.9 |
| Unprepared, in a cluster of more than 32 hosts | 11, **now 9** | 3 | 33.9, **now 27.9** |

The manual had said 4 and 7 for the commands. In a large cluster the handshake with the source followed the probe of the members; now it overlaps it.
No step waits for a timer, except 0.5 ms at most for a late member.

**The long pauses were on the source.** A guest's stop waits for its whole queue, and the [fair share](sharing-a-host.md) passes that queue one window in each round. The window guarantees
96 MiB/s, so 256 pages of 16 KiB take 42 ms. Above a latency of 20 ms the guarantee ends, and 256 blocks take 16 rounds. Every 500 ms a probe shrinks the window to that size too.
The moved databases on those machines had 256 requests in flight, and that latency.

The table has the wait for 256 writes, beside an active neighbour, in a burst that follows a queue depth of 32. Simulated; p50 / maximum of 20 stops, in ms.
The slow syncs begin after the base latency was measured, as when other volumes fill a device's queue.

| Syncs; write size | Before | No probes, and a window of 400 MiB/s at the base latency | **No probes, and 400 MiB/s at the current latency** |
|---|---|---|---|
| 0.3 ms; 4 KiB | 4 / 10 | 2 / 6 | 2 / 6 |
| 0.3 ms; 16 KiB | 6 / 19 | 4 / 12 | 4 / 12 |
| 0.3 to 10 ms, with jitter in the network; 16 KiB | 13 / 31 | 8 / 15 | 6 / 12 |
| 9 ms; 16 KiB | 44 / 139 | 44 / 48 | 15 / 35 |
| 21 ms; 4 KiB | 128 / 367 | 21 / 45 | 21 / 45 |
| 21 ms; 16 KiB | 88 / 1,488 | 92 / 112 | 39 / 67 |

Both apply only while the record has a successor. The second column is the commit "owner: widen the fair share's window before a migration's pause".
I chose the base latency first, because a volume's own queue cannot raise it. But the bad cases are those in which others have raised the latency.
My first measurement, 41 ms on an idle cluster, was wrong: the test had raised the round trip without letting the window learn it.

**Cost.** If the bottleneck is below 400 MiB/s, a prepared volume that saturates it queues up to 4 MiB. A neighbour's mean write took 21 ms instead of 1.3 on a simulated device of
200 MiB/s, and was unchanged at 450 and 2,000.

| Other option | Outcome |
|---|---|
| No window while prepared | Not built. Neighbours would lose their protection on fast devices too, for as long as the memory copy lasts. |
| No window while a ring stops | Not built. NBD has no such signal, and a guest can stop its rings at will. It would be the only help for an unprepared migration, which no live migration is. |
| The first write behind an uncommitted release | Not built. It saves one commit of three, 3.3 ms here. Every takeover relies on a reserved epoch opening only after that commit. |
| No probe in an unprepared migration | Rejected. It saves one round trip beyond the handshakes, and lets a volume move to a host that cannot serve it. |

What remains is three commits and one round trip, so a pause exceeds 50 ms once an ordinary write takes more than 15 ms.

A domain with several volumes first [rewrites a block of each](one-writing-instance.md), which is a write smaller than a block. By the first table that makes 5 round trips and 4 syncs, and one more
round trip if the block is remote. One round trip and one sync of these obtain the read lease. The destination could inherit the source's lease from the time of its
request, or a merge could read without one, since only its commit shows the result. Either changes a safety rule for 3.3 ms, so I built neither.

### With the real programs

Seven hosts and the placement service in their own network namespaces, with 3 ms between all of them through a router process. Stores on tmpfs, 8 cores of a shared machine, three other active
volumes. One run of seven migrations each, from the guest's stop; p50 / maximum in ms. A command's row includes the program's start, but not the round trip to the placement service.

| Switchover and load | Before | After |
|---|---|---|
| First write, 1,000 writes/s; with vhost-user | 15 / 15; 16 / 16 | 15 / 18; 15 / 16 |
| Prepared `migrate` | 26 / 29 | 25 / 26 |
| Unprepared; with vhost-user | 36 / 38; 35 / 39 | 31 / 34; 34 / 37 |
| First write, 256 writes of 4 KiB in flight, during the copy | 18 / 21 | 19 / 21 |
| The same with 16 KiB and vhost-user | 31 / 40 | 24 / 36 |
| Unprepared, 256 writes of 4 KiB in flight | 37 / 46 | 39 / 46 |

So with fast devices no pause exceeded 50 ms before either, and the differences are within the noise. The slow devices of the simulation were not repeated here.
With 256 writes of 128 KiB the pause was 154 / 336 ms. That queue is 96 MiB for the router to carry; I did not separate its share.

48 VMs that switch over by their first write at once took 23 to 27 / 36 ms on 16 cores, and 36 to 39 / 59 on 8. The destination's thread is then busy, with no dominant function.
A handover sends each member about three heartbeats, so I tried one ("owner: send one round of heartbeats after a handover, not three"). In alternating runs the p50 was
23 and 26 against 23 and 27 ms on 16 cores, and 38 to 40 against 36 to 39 on 8. That is no gain, so it is reverted.

## An I/O limit on an NBD disk (P1, P27)

This stays open. NBD does not show a guest's stop, and with an iothread QEMU drains the guest's 256 requests before libvirt learns of it. Until the last 16, a running and a
stopped guest send the same bytes. So a rule that sees only those must admit 256 requests in every 50 ms. The figures are calculated, for 100 IOPS.

| Option | Outcome |
|---|---|
| Bound the work that is admitted but unanswered | No effect. The queue is in QEMU, which sends 16 requests at a time. |
| Expedite while prepared, up to [A14's bound](bugs/A14-ring-stops-lift-the-limit.md), and repay | A guest at its limit spends the 4,096 requests at once, and then stalls for 41 s. A pause in that time is longer than today's 2.6 s. |
| A credit of 4,096 requests for each preparation, never repaid | Helps a guest that exceeds its limit only in bursts, and would pass both expected failures. A guest that stays at its limit gains nothing, and the limit no longer holds during a preparation (P28). |
| No limit while libvirt migrates, and the debt travels with the handover | The pause is short. But a minute at 20,000 writes/s is a debt of 3.3 hours; a capped debt is A14 again, for as long as the guest prolongs its migration. |
| Expedite once replies bring no new requests | Covers only the last 16 of 256. |
| The domain's monitor watches the vCPU threads | The only signal that precedes the drain. It should be exact under KVM, where a stopped vCPU leaves the kernel's run loop and an idle one does not. It needs KVM to test, so it was not built. |
| QEMU enforces the limit, with `<iotune>` | Measured with the tester's script: the guest's heartbeat stopped for 0.39 to 0.58 s on a loaded machine. The tester had 2.6 to 2.9 s with remora's limit, and 0.25 to 0.4 without any. The manual names it; it is no fix. |
