# Where a drain's time goes

## Questions for separate machines

The rig has one kernel, a round trip of 21 µs and modelled devices, and drains one host. It cannot say:

1. How far a drain is from the hardware's limit on real disks and round trips, and what the machines do meanwhile.
2. Whether a copy control that works on the rig also works there. 21 hosts with two drains answer these two.
3. What limits 36 drains among 600 hosts, once the copies no longer do.

## Before the speed work

Both tables are of 50678ee7.

### The rig

`bench.real` at full size on an isolated 32-core VM: 20,000 writes/s and 5,000 reads/s, modelled devices. Three runs.

| Measure | Result | Limit, and how it is counted |
|---|---|---|
| Write p50 across the drain | 0.49 to 0.52 ms | |
| Write p99 before; across the drain | 0.80 to 0.92; **0.96 to 1.06 ms** | 0.17 to 0.20: the floor probe of the same runs |
| The database's pause | 3.0 to 3.9 ms | |
| Its data is local after | **28 to 36 s**, at 75 to 91 MiB/s | 1.1 s: 3 GiB over the link's 2,800 MiB/s |
| The volume's thread computes; its send workers | 0.86 to 0.90; 0.63 to 0.85 cores | |
| Each store's thread computes | 0.62 to 0.84 cores | |
| An I/O thread waits for a core | Under 0.005 cores | |
| A bulk thread computes; waits for a core | 0.04 to 0.10; 0.06 to 0.10 cores | |
| CPU per write, three hosts | 211 to 231 µs | 27 µs |

So writes wait for threads that are busy, and copies for the throttle. 0.5.0 had 0.94 to 1.02 ms and 35 to 42 s, in alternating runs.

### 21 machines

Each host has a shared VM of 8 cores with one aged store of 20 GiB, 68% full, and 48 volumes of 96 MiB. Four guests on each host make 100 requests/s. Two hosts
are drained, with eight migrations at a time, and each has a database with 5,000 writes/s: the links cannot carry 20,000 to three members.
All at once, the machines had a median of 220 MiB/s over TCP (112 to 514), a round trip of 2.7 ms (1.1 to 4.4) and 1,600 MiB/s to disk.
One run of `bench.fleet`, summarized by `bench.fleet.drain_table`. The trace of one slow host is missing.

**The limit is 8 s:** 28 GiB over 19 targets at 220 MiB/s take 7 s, and start after the first preparation. The drain took **257 s, 32 times that.**

| Seconds until | 50% | 90% | The last |
|---|---|---|---|
| VMs migrated | 2.7 | 4.3 | 4.6 |
| Their data local | 68 | 140 | 159 |
| Targets finished | 218 | 255 | 256 |

| Up to the 90%, mean of the targets | |
|---|---|
| CPU computing; stolen; idle | 23; 14; 63% |
| Receiving; of that, copies | 14.5; **5.9 MiB/s**, on links of 220 |
| The disk has a request; writes; reads | 50%; 27; 17 MiB/s |
| Slices wait for the throttle | **77% of the samples** |
| The databases' write p50 and p99 in a median second: before; during | 4.6 and 11.6; 4.6 and 13.9 ms |

The machines mostly waited, for remora's own throttle. There was no long tail: the last three targets had their share of the data, 1.5 to 1.7 GiB, and were throttled 86 to 99% of the time.

## After the speed work: separate machines

### 21 machines

The same set-up and load, with one run of each variant. The first three shared one set of machines, whose stores were less evenly filled after each run.
The last had new machines, with a median of 185 MiB/s over TCP, so its limit is 9 s.

| Variant | Hosts empty, s | Data local, s | Copies to a target, MiB/s | Light guests' write p99 in a median second: before; during, ms |
|---|---|---|---|---|
| 50678ee7 | 257 | 159 | 5.9 | 15; 16 |
| df3a7cb7: the first [new copy control](copy-control-by-cause.md) | 119 | 81 | 15 | 29; 24 |
| The same at a fixed 96 MiB/s, and 2,000 writes/s | 82 | 16 | 23 | 19; 22 |
| **67b747dc:** bursts cost at most half of the rate; [workers](copy-path.md); [the planner](drain-tail.md) | **22** | **8** | **67** | 12; 18 |

The second variant had passed every test with jitter on one machine, and still spent half of its seconds at 8 MiB/s. Real delays come in bursts of up to seconds, when the
hypervisor takes a machine's cores. In the third, most stores reached 80% and stopped, so three targets did the second half. The last row's three changes were not timed apart.

| 67b747dc: seconds until | 50% | 90% | The last |
|---|---|---|---|
| VMs migrated | 3.0 | 4.6 | 5.1 |
| Their data local, all 96 | 5 | 7 | 8 |
| Targets finished | 21 | 22 | 23 |

| Up to the 90%, mean of the targets | |
|---|---|
| CPU computing; stolen; idle | 31; 15; 54% |
| Receiving; of that, copies | 77; 67 MiB/s |
| The disk has a request; writes; reads | 67%; 152; 138 MiB/s |
| Slices wait for the throttle | 70% of the samples |
| `copy_bottleneck`: `transfer`; `network_delay`; `commit_latency`; `store_latency` | 51; 20; 13; 6% |
| The databases' write p50 and p99 in a median second: before; during | 4.7 and 11.0; 6.2 and 16.4 ms |

That is **2.5 times the limit, at 1.5 times the guests' p99**, and without a tail. What stands in the way is that p99: the control permits about that much. Cleaning also more
than doubles the disks' writes. `transfer` is still reported in some samples in which slices wait for the throttle.

### 600 hosts

This is the full size in hosts, volumes and drains, but not in data or in the databases' rate. Four hosts shared each of 150 VMs, with its link and disk. Each host had a store
of 3.5 GiB, 63% full, 48 volumes of 16 MiB and two light guests. 36 hosts on different machines were drained at once, each with a database that offered 5,000 writes/s.
etcd and the placement service had three machines. The median link carried 166 MiB/s (66 to 443), with a round trip of 2.3 ms.

**The limit is 4 s:** 81 GiB over 150 links take 3.3 s, and so do six rounds of migrations. The first batch, with b09f6d1e, took **100 s, 25 times that.**
A second batch of 36 followed a restart of all hosts into 46bc3853. It took 135 s for the 34 drains whose driver did not fail on a command.

| First batch: seconds until | 50% | 90% | The last |
|---|---|---|---|
| VMs migrated (1,728) | 4.2 | 7.8 | 53 |
| Their data local | 7 | 15 | 60 |
| Targets finished (568) | 35 | 51 | 99 |
| Hosts empty (36) | 98 | 100 | 100 |

| Up to the targets' 90%, mean of their machines | |
|---|---|
| CPU computing; stolen; idle | 40; 22; 38% |
| Receiving; of that, copies to four hosts | 29; 12 MiB/s |
| The disk has a request; writes; reads | 73%; 53; 33 MiB/s |
| Slices wait for the throttle | 11% of the samples |
| Light guests' write p50 and p99 in a median second: before; during | 11.5 and 33; 10.6 and 31 ms |
| Checked reads in both batches; wrong ones | 17 million; 0 |

- **The hosts waited for the control plane.** The drains needed 19,000 member changes, and the leader made 100 to 410 a second. All drains advance together, so they ended together.
  In the second batch the leader's thread used 0.63 to 0.75 cores, and etcd committed 490 to 610 writes a second. Why steps are that slow was not traced. The pacer leaves
  8 of 64 slots while any command runs, and one host still migrated its VMs after 53 s. Volumes of a real size would hide this: it costs about 100 s at any size.
- **The last ones** were on slow machines. The hypervisor took three quarters of the CPU time of the last host that migrated its VMs, and of two of the last three targets'.
- **P37, open: 34 of the 36 databases fell behind before the drain began,** most by seconds, even on machines with five idle cores. I expected P36's fix to end that, but the
  second batch has it, and its median latency before the drain was still 1.5 s. With 256 requests in flight, a mean latency of 43 ms is the most that sustains this load. Whether slow
  members or a volume's window exceed that is unknown. So this run has no useful figure for the databases' p99.

## After the speed work: the rig

6ac09603, with the same method on another isolated VM. Three runs, of which one had 0.7 cores of steal; its figures are in parentheses.
One run of 50678ee7 between them had a p99 of 0.94 ms and took 38 s.

| Measure | Result | Limit, and how it is counted |
|---|---|---|
| Write p50 across the drain | 0.47 to 0.48 ms (0.66) | |
| Write p99 before; across the drain | 0.65 to 0.79; **0.93 to 0.97 ms** (1.9; 2.5) | 0.21 to 0.25 (0.31): the floor probe of the same runs |
| The database's pause | 2.3 to 2.7 ms (3.7) | |
| Its data is local after | **8.6 to 9.9 s**, at 297 to 344 MiB/s | 1.1 s: 3 GiB over the link's 2,800 MiB/s |
| The volume's thread computes or polls; its send workers | 0.91 to 0.93; under 0.06 cores | |
| Each store's thread computes or polls | 0.78 to 0.92 cores | |
| An I/O thread waits for a core | At most 0.01 cores | |
| A bulk thread computes; waits for a core | 0.07 to 0.24; 0.03 to 0.11 cores | |
| A host's disk workers compute; wait for a core | 0.05 to 0.15; 0.04 to 0.20 cores | |
| CPU per write, three hosts | 201 to 208 µs | 27 µs |

The copy takes 9 times its limit instead of 29, and the write p99 is still 4 times the floor. The faster copy costs the neighbours 0.4 ms, and the database's reads 0.3 ms.

### What stands in the way

- **The write.** The p50 during a drain has not changed. A store's thread has a write for 0.12 to 0.22 ms, of which the device takes 0.02. [write-path.md](write-path.md) has the rest.
- **The copy.** No bulk thread is more than a quarter busy, while the destination's store thread runs 92% of the time, polling included, and its writes take 0.21 ms instead of 0.14.
  [The controller](copy-control-by-cause.md) trades the rate against that latency. [copy-path.md](copy-path.md) has the limits at a fixed rate.
- **Steal.** 0.7 of 32 cores raise the p99 to 1.9 ms without any copy.
- **`busy` has two modes.** Without real-time priority it is local after 20 s at a p99 of 6.6 ms. In two of three runs the daemons took the priority, and databases fell 2.4 and 39 s behind.
  Running the copies' threads as `SCHED_IDLE` gave 4.7 ms and 23 s in one run without the priority, and did not change `real`. So they are not the main cause.
- **Peak writes over NBD fell by a sixth,** and by over a third beside light neighbours.

Variants that took turns in one cluster point to [the migration of real-time threads](core-rotation.md) for the last two. That VM had 1 to 3 cores of steal, so only large differences count.
Thousands of writes/s; `busy` offers 80, copied at a fixed 30 MiB/s, and had a backlog throughout:

| Variant | `busy`, means of 3 s | One host's peak, the two calmer rounds |
|---|---|---|
| Real-time with migration; for the peak, the defaults | 48 to 63 | 232, 228 |
| Real-time without migration | **69, 73** | |
| No priority | 54, 60 | **273, 274** |
| No real-time polling | 49, 31 | |
| No delay window | 46, 53 | 226, 234 |
| Sends above 6 KiB on workers | 36, 30 | 256, 251 |
| A post wakes its thread before the sends | 39, 26 | 217, 231 |

Each migration must wake an idle virtual core, which I infer is slow while the hypervisor is busy. No variant reached the offered rate. One volume's peak was too noisy to show a cause.

A VM without steal repeated this, with two more variants. `busy` then kept up with the defaults, which took the priority: 11 ms and 33 s. So the backlog needs steal as well.
The first two columns took turns in one cluster each, and omit a turn's first second for `busy`. The others are single runs, with `real` at a scale of 0.35.

| Variant | `busy` at 30 MiB/s: p50; p99, ms | One host's peak, 1,000 writes/s | `busy`: p99, ms; until local, s | `real`; with a shared generator: p99, ms |
|---|---|---|---|---|
| Real-time with migration; the defaults for the peak and `real` | 1.3 to 1.7; 6 to 11 | 289, 214, 233 | 13; 33 | Not run; 5.5 |
| No priority | **0.3 to 0.5; 1 to 3** | 282, 284, 275 | **4.2; 20** | |
| No migration | 0.5 to 1.2; 51 to 70 | 280, 289, 258 | | |
| Migrations take at most 5% of the time | 1.1 to 1.5; 6 to 12 | 279, 283, 226 | 9.7; 44 | 1.2; 5.7 |
| A migration after 8 ms | 0.7 to 0.9; 6 to 9 | | | |
| No priority for a thread that is 85% busy | 7.6 to 104; 67 to 344 | 284, 293, 223 | | 4.3 |
| Sends above 6 KiB on workers | | 294, 295, 257 | | |
| No delay window | | 224, 233, 228 | | |

- **`busy` should never take the priority,** and the threshold of 13% does not keep it from doing so. It took it in three of four runs with the defaults.
- An interval of 8 ms halves its median at the same p99. It was not run in `real`, where 4 ms let a shared generator fall behind on another machine. The bound of 5% was not run under steal, for which it is meant.
- One volume's peak was 123 to 155 in every variant, so its loss is unexplained. Beside light neighbours it was 118 to 139 without the delay window, and 78 to 103 in all other variants.
  So that loss comes from the window, whose rules [changed](delay-window.md).

## The final figures

`bench.real` at full size on an isolated 32-core VM, with the final scheduling rules and modelled devices. Three runs each, in turns with 0.5.0 and with
[a rejected variant](long-waits.md#a-confirmation-was-rejected). From the second turn on, an aborted run of `busy` had probably left up to 83 of the VM's 128 GiB in use.

| Measure | Final | 0.5.0 | Limit, and how it is counted |
|---|---|---|---|
| Steal across the drain, cores | 0.16, 0.03, 0.09 | 0.10, 0.01, 0.03 | |
| Write p50 across the drain, ms | 0.52, 0.51, 0.53 | 0.50, 0.47, 0.49 | |
| Write p99 before, ms | 1.0, 0.69, 0.79 | 0.82, 0.80, 0.82 | |
| **Write p99 across the drain, ms** | **1.04, 1.01, 1.07** | 1.16, 0.90, 0.98 | 0.18 to 0.26: the floor probe of the same runs |
| Write p99 after, ms | 0.66, 0.67, 0.80 | 0.80, 0.74, 0.74 | |
| The database's pause, ms | 3.8, 3.9, 3.2 | 3.5, 3.0, 3.3 | |
| **Its data is local after, s** | **8.0, 8.7, 8.1** | 38, 36, 33 | 1.1: 3 GiB over the link's 2,800 MiB/s |
| All volumes are, s | 8.2, 8.8, 8.3 | 38, 37, 33 | |
| The copy, MiB/s | 368, 339, 366 | 70, 73, 82 | 2,800 |
| A write in the destination's store; in a member's, mean, ms | 0.20 to 0.22; 0.14 to 0.15 | 0.13 to 0.15; 0.12 to 0.13 | 0.02: the device's synced write |
| CPU per write, three hosts, µs | 206, 207, 207 | 214, 213, 213 | 27 |

The drain takes 7 to 8 times its limit, and has no tail: the last volume is local 0.2 s after the database. The threads' times across the drain were
recorded only for the rejected variant, which differs in when it takes the priority. In cores:

| Host | I/O threads compute or poll | They wait for a core | Other threads compute | They wait for a core |
|---|---|---|---|---|
| Source | 0.90 to 0.94 | 0.01 | 0.49 to 0.68 | 0.26 to 0.40 |
| A member | 1.0 | 0.02 | 0.32 to 0.46 | 0.23 to 0.29 |
| Destination: the volume's thread and the store's | 1.9 to 2.1 | 0.01 to 0.03 | 0.79 to 0.88 | 0.56 to 0.62 |

So writes wait for I/O threads that are busy, not for a core or a device.

Another VM then ran the final code alone, so these figures did not alternate with 0.5.0's:

| Measure | Final | 0.5.0, on the first VM |
|---|---|---|
| `real --shared-generator --scale 0.35`: write p99 before; across the drain, ms | 4.2, 4.1, 3.8; **7.2, 5.8, 4.7** | |
| Its steal, cores | 0.05, 0.17, 0.05 | |
| One host's peak, without steal: 1,000 writes/s | **223, 226, 225** | 278, 280, 283 |
| 1,000 reads/s | 539, 545, 516 | 605, 633, 633 |
| One volume's 1,000 writes/s; beside neighbours | 151, 133, 135; 95, 95, 94 | 155, 156, 168; 106, 143, 119 |
| `busy`, one run with a mean steal of 0.45 cores: write p99 before; across the drain; after, ms | 11; **17**; 12 | |
| Its longest pause, ms; until all are local, s | **65**; 39 | |

`busy` needs about three minutes. My timeouts had been shorter, so it has no three runs. Its undisturbed figures below are [earlier ones](long-waits.md#the-switch) with the same rule.
The cause of that pause was not traced. Reads were equal to 0.5.0's when they last alternated.

### What stands in the way of each target

| Target | Result | What stands in the way, and the measurement |
|---|---|---|
| `real`: write p99 under 1 ms in every run | **Missed:** 1.01 to 1.07 | The copy. The p99 is 0.66 to 0.80 after it, and a write stays 0.2 ms in the destination's store, ten times the device's time. 0.3 cores of steal gave 1.5, and 0.7 gave 2.2, in the rejected variant. |
| The same with a shared generator | **Missed:** 4.7 to 7.2 | The guest's own thread waits for a core: it sends 1% of its requests over 2.2 ms late. |
| The copy at 1,400 MiB/s | **Missed:** 339 to 368 | The same store thread serves the guest and the copy, and [the controller](copy-control-by-cause.md) trades the rate against the p99, which has no margin left. [copy-path.md](copy-path.md) has the limits at a fixed rate. |
| `busy`: 2.4 ms across the drain, then under 1 | **Missed:** 6.2 and 9.0, then 1.5; disturbed, 17, then 12 | Not traced. It was 5.5 and 9.0 before those drains, so the copy is not the cause. A core of steal causes [a backlog of seconds](long-waits.md#what-stands-in-the-way). |
| `busy`: local after 19 s | About met without steal: 19 and 20 | A run with 0.45 cores of steal took 39 s. |
| Separate machines: twice the limit, at 1.5 times the guests' p99 | **Missed:** 2.5 times, at 1.5 | That p99: slices waited for the throttle in 70% of the samples. With 600 hosts, the leader's 100 to 410 member changes a second. |
| No pause over 50 ms at a 3 ms round trip; the copy under jitter | Not measured again | See [migration-pause.md](migration-pause.md) and [copy-control-by-cause.md](copy-control-by-cause.md). |
| 60 µs of CPU per write | **Missed:** 207 | Polling counts: the three stores' threads and the volume's each run for most of a core. At a host's peak a write costs 63 to 74 µs. See [write-path.md](write-path.md). |
| Peak rates do not fall | **Missed** for one host's writes | [A burst of waits at the load's start](long-waits.md#why-the-peak-fell) gives the daemons the priority. Without it they have 0.5.0's rate. |
