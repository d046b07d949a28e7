# The owner's throughput, and latency on tmpfs

## Problem

1 MiB writes reached 67% of a third of the device's bandwidth, peak 4 KiB writes varied between 65,000
and 98,700/s, and the p99 on tmpfs was 395 µs. In each case the owner's reactor was fully busy. Its time
at the start, in percent:

| | 4 KiB writes | 1 MiB writes | 1 MiB reads |
|---|---|---|---|
| The guest's Unix socket | 23 | 12 | 40 |
| TCP, including loopback delivery | 15 | 25 | |
| AES-GCM | 6 | 13 | |
| `memmove` | 9 | 20 | 13 |
| Disk submission | 6 | 8 | 25 |
| CRC32C | 5 | 6 | 10 |
| remora's code | 27 | 8 | 8 |
| OpenSSL and other libraries | 6 | 7 | 1 |

All figures are from a 32-core VM, with the cluster on 14 cores while the others compiled, unless they
say otherwise.

## Method

One build gave 30,000 to 76,000 writes/s in different runs, so runs cannot show a gain of 10%. A
temporary build switched between variants every 80 ms, in a shuffled order and in all daemons at once,
and counted completions per variant, without the first 20 ms of each period. That repeats within about 2%
for 4 KiB requests, and 10% for 1 MiB writes. Each gain below is one such run of 2 to 12 s.

## Why runs differ

The hypervisor moves the virtual cores. A cache line's round trip between two of them takes either 110
or 500 ns, and which pairs are near changes within a second. A core's speed changes too, probably with
the load on its hardware sibling. In 30 runs of 0.6 s on one cluster with pinned threads, I measured both
on the owner's core during the load:

| Condition | Runs | Mean writes/s |
|---|---|---|
| A fixed arithmetic loop takes 120 to 130 µs | 6 | 77,400 |
| It takes over 155 µs | 9 | 62,500 |
| The guest's core is near | 6 | 72,800 |
| It is far | 24 | 65,200 |

My guess had been the distance alone. A guest kernel sees neither, so the daemon cannot correct them.

## Each change alone

| Change | 4 KiB writes | 1 MiB writes | 1 MiB reads | Kept |
|---|---|---|---|---|
| Buffers from huge pages | +6% | +12% | +18% | Yes |
| Receive 64 KiB from a guest per iteration, not 256 | +9%, +8% | -4%, +12% | | Yes |
| The same with 128, 48 and 32 KiB | +1%, +9%, +6% | | | |
| Queue a read's buffer for the socket, not a copy | | | +11% | Yes |
| The same for the data of replicated writes | | -1% | | No |
| Send 1 MiB per system call, not 256 KiB | | +2% | +2%, 0% | No |
| Receive 1 MiB per system call | | -3% | | No |
| Reno instead of this machine's BBR | +1%, -2% | +18%, -3% | | No |
| The CRC32 instruction for frame headers, not ISA-L | 0% | | | No |
| A worker encrypts and sends all output above 32 KiB | +26%, +15% | +25% | | No |
| The same only while the reactor is saturated | +16% | +6%, at the disk's limit | | Yes |

I expected larger batches to gain, and smaller ones did. An iteration touches about ten copies of what
it receives, and three connections of 256 KiB exceed the 1 MiB cache of a core several times.

### Huge pages: a mistake

The first version took them on demand. A trace of callbacks above 100 µs then showed stalls of 6 to 8 ms,
and of up to 45 ms in a burst: the hypervisor backs a fresh huge page 4 KiB at a time. Some fell into the
daemon's start. Now a thread touches all 64 MiB first, and only once the reactor has polled for 100 ms
without sleeping, so an idle host pays nothing.

### The worker

Used for all bulk output, its wake-up cost 14% with 64 KiB writes at depth 1, and up to 5% with 4 KiB
writes at depth 32. A threshold of 128 KiB kept only 10% of gain at peak, and still cost 17% with 128 KiB
writes at depth 1. So the condition is the reactor's load: 2 ms without an idle iteration. With it, those
first two loads change by +3% and -1%. One connection at depth 256 gained only 3%.

An `SSL` object cannot be read and written by two threads. Instead of a lock, the stream lends the whole
session to the worker, and receives once each time it gets it back. The worker does not poll, and uses
40 to 80% of a core at peak.

A TLS record layer of our own would save about 14% of the owner's time with 1 MiB writes, by the
profile. It was not built, for the reasons of [tls-cipher.md](tls-cipher.md).

### The saturation rule was a mistake

At 20,000 writes/s an owner batches just enough to stay busy, so it counted as saturated in the main job,
and every burst of nine writes waited for a worker. The rule is now the output's size alone: above 96 KiB,
which is more than one guest connection delivers per iteration. Six runs that switched every 100 ms:

| Rule | Peak 4 KiB writes, thousands/s | p50 of a drain in the slowest run, µs | 128 KiB writes/s at depth 1 |
|---|---|---|---|
| Saturated, or above 512 KiB | 80 to 95 | 2,756 | 990 to 1,432 |
| Only above 512 KiB | 53 to 63 | 2,019 | 1,168 to 1,428 |
| **Above 96 KiB** | 78 to 95 | 2,038 | 1,066 to 1,347 |

In the other five drains the three did not differ clearly.

### Large requests

Four runs on two VMs, in MiB/s of 1 MiB writes:

| Variant | | | | | Kept |
|---|---|---|---|---|---|
| One worker, and a copy of the data for each member | 435 | 406 | 447 | 696 | |
| The streams share the write's buffer | 488 | 406 | 478 | 714 | Yes |
| Non-temporal stores into the commit | 472 | 414 | 428 | 714 | No |
| Both | 553 | 429 | 461 | 714 | |
| Both, and two workers for all output above 512 KiB | 568 | 493 | 477 | 922 | The workers |
| Two commits in flight instead of eight | 470 | 417 | 466 | 771 | No |

Three workers under the saturation rule had gained nothing. Sending a read's reply on a worker gained
nothing either (1,485, 1,640 and 1,427 MiB/s against 1,331, 1,620 and 1,502), although that system call is
45% of the reactor's time.

### Sleeping between long iterations

A member polls for half of its time at peak. Letting it sleep once its iterations take over 40 µs lowered the
CPU time per write from 35 to 27 µs, which meets the goal. But it tripled the typical p99 of a drain. A
threshold of 80 µs gave 29.5 µs, and cost 12 to 15% of the peak rate in two runs and nothing in three others.
A slower core would reach it in the main job, so neither was kept.

## Before and after

Three hosts of 3 GiB, a 512 MiB volume, 2 s per figure, alternating. The disk was in a slow phase: fio
wrote 1,100 to 1,370 MiB/s and read 1,180 to 1,430.

| | 0.2.0 | All changes |
|---|---|---|
| 4 KiB writes/s, 3 connections at depth 128 | 57,200; 39,300; 49,300 | 48,200; 97,200; 87,700 |
| CPU per write, all hosts, µs | 51; 59; 48 | 67; 40; 44 |
| 1 MiB writes, MiB/s | 383; 336; 341 | 537; 584; 628 |
| 1 MiB reads, MiB/s | 1,008; 941; 1,159 | 1,271; 1,030; 889 |

When the disk read 3,600 MiB/s, 1 MiB reads stayed at 1,400 to 1,700. The load generator's thread, which
regenerates and compares every sector, was then fully busy, and the reactor to 88%, half of it in the
Unix socket. Comparing without a temporary sector gained about 5%, within the noise, and was not kept.

Members are idle for about half of their polling at peak, so 30 µs of CPU per write needs over 115,000
writes/s. That goal is missed.

## tmpfs

A tmpfs file does not support non-blocking I/O, so io_uring woke a worker thread for each copy. The
reactor now makes that copy itself. This changes nothing for a disk. At 20,000 writes/s in one cluster,
the p50 fell from 246 to 106 µs, and the p99 from 2,327 to 285. The floor probe still uses io_uring there,
so it is no longer a lower bound on tmpfs.

A drain of 512 MiB with all 32 cores, in µs. The probe had a p50 of 115 and a p99 of 242.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| Before | 104 | 305 | 565 |
| During | 159 | 602 | 1,442 |

On 14 cores of the busy machine, three alternating runs had a p99 during the drain of 1.4, 1.5 and 6.4 ms
with 0.2.0, and of 2.0, 1.4 and 1.1 ms now: no clear gain.

I guessed that single long callbacks cause the rest. In the trace of the first drain, callbacks above
100 µs took about 0.5% of the busiest reactor's time, and most were sends of about 115 µs. The map did not
appear. The owner is three quarters busy at this rate, because each write has its own system calls, so
the p99 is mostly a queue of a few iterations. The goal of 250 µs is missed.

## Other sizes and depths

Single runs of 0.7 s before the worker existed, on four hosts. None showed a defect of its own.

| Request | Depth | Writes/s | Reads/s |
|---|---|---|---|
| 512 B | 1 | 2,150 | 14,700 |
| 512 B | 64 | 28,100 | 88,000 |
| 16 KiB | 32 | 24,700 | 47,000 |
| 64 KiB | 16 | 7,600 | 19,600 |
| 1 MiB | 1 | 261 | 742 |
| 1.5, 7.5 and 32.5 KiB, mixed | 32 | 14,500 | 35,000 |
| 4 KiB on each of six volumes, in total | 32 | 100,900 | |
| 4 KiB through vhost-user-blk | 256 and 128 | 84,500 | 139,700 |

A write smaller than a block first reads that block, and then replicates all of it.
