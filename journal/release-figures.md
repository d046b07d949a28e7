# The figures of release 0.5.0

[docs/performance.md](../docs/performance.md) has those that no later figure replaces. Each commit ran on its own 32-core AMD EPYC VM with Linux 6.18.
Release 0.4.1 is fafb015 with the patch for a cold map, and the baseline is 552f9550. One generator drove all builds of a sitting.

| Commit | Rows |
|---|---|
| 60601e56 | `real` alternately with 0.4.1, two runs on reserved cores, `small` and `large` |
| 40af3eba, with the balancer paused during the set-up | `real`, `host`, `busy`, and one run at 0.1% loss |
| 49272086 | All other drivers, and the third run on reserved cores |
| **8f265e73, the release's code** | `real` twice, around one run of 0.4.1; `small` three times, `large` twice, `host` and `busy` once |

## Findings

- **All four older shapes had regressed.** [Polling for open loops, and real-time priority only from half of the cores](closed-loop-polling.md), repaired three of them.
  The two changes were timed only together here. Write p99 across the drain, in ms:

  | Shape | 0.4.1 | 60601e56 or 40af3eba | 8f265e73 |
  |---|---|---|---|
  | `small` | 0.66, 0.75, 0.63; 0.60 beside 8f265e73 | 1.17, 1.66, 1.52 | 0.68, 1.20, 0.75 |
  | `large` | 0.66, 0.56, 0.74 | 1.54, 1.51, 1.23 | 0.86, 0.74 |
  | `host` | 0.85, 0.90, 1.06 | 2.69, 2.00 | 0.93 |
  | `busy` | 2.2, 3.9 | 36, 42 | 29 |
  | `busy`, before the drain | 2.0, 2.2 | 38, 76 | 1.0 |

  `small` without aging had 1.43 against 0.64 ms in one pair, so aging was not the cause. A run of `busy` without `CAP_SYS_NICE` had 3.7 cores of steal, and shows nothing.
- **Sending on workers** (3daf6bb7) lies between the first two commits. `real` had 1.22 and 1.16 ms at 180 µs per write without it, and 1.31, 1.10 and 0.93 ms at
  212 µs with it, on another VM. The cost is clear, and the gain is within the range. `busy` and `host` were measured here only with it.
- **Two runs were discarded**, because the database's copies had moved before the drain. One (1.34 ms) was local after 1.5 s, and one on reserved cores (0.73 ms)
  found one of its stores empty. The likely cause is the balancer's relief of stores that grow fast, so `bench.real` now pauses copies until the timed steps. All later drains were valid.
- **The first 13 minutes on the third VM had up to 6.7 cores of steal.** `real` with uniform writes and over vhost-user-blk both failed during aging, when a host answered
  a request for metrics with status 503. Eight databases did not finish in 97 s. Whether steal alone caused these three is unknown. The comparison with Ceph and the peaks are from that period.
- A drain of `small` on thin stores on the disk did not finish in 119 s, set-up included, with 0.1 cores of steal. On preallocated stores it took 53 s.
- With 64 hosts, the p99 before the drains is 22 ms, where 0.4 had 1.1 to 2.0 on another VM.

## Labels

Only `real` on shared cores and the four shapes were measured on the release's code. Other figures without a label of their own are from a **late build**,
in which open loops did not yet poll on an idle host, and a host counted as busy from 40% of its cores instead of 50%. Times are in ms unless stated.
*Modelled* is the rig, and *disturbed* means 0.3 to 6.7 cores of steal. *Development* is a development build, mostly on a busy machine.

## The shape `real` in 0.5.0

A database sends 20,000 writes/s and 5,000 reads/s over NBD while its host is drained. The stores are 80% full and aged, the map
is uncached, and guests keep every shared core half busy. All figures are modelled, and across the drain unless stated.

```sh
sudo /usr/bin/python3 -m bench.real --output-directory results --build build/release --build ../0.4.1/build/release
```

| | Shared cores | `--reserved-cores 3` | 0.4.1, shared cores |
|---|---|---|---|
| **Write p99** | **1.0 and 1.4** | **0.70 (0.65 to 0.74)** | **7,520 (5,340 to 10,300)** |
| The floor's p99 | 0.17 and 0.21 | 0.19 (0.15 to 0.19) | 0.21 (0.18 to 0.23) |
| Ratio to the floor | 6.1 and 6.6 | 3.9 (3.6 to 4.2) | 40,600 (25,500 to 45,000) |
| Write p99 before | 0.83 and 1.4 | 0.43 (0.42 to 0.52) | 66 (57 to 67) |
| Write p50 | 0.48 and 0.52 | 0.25 (0.24 to 0.26) | 2,570 (1,140 to 3,420) |
| Write p99.9 | 1.7 and 3.7 | 2.3 (2.2 to 2.3) | 7,720 (5,700 to 10,400) |
| Longest write | 3.5 and 9.8 | 7.2 (6.3 to 8.4) | 7,720 (5,730 to 10,400) |
| Worst one-second p99 | 1.3 and 7.9 | 2.7 (1.9 to 3.8) | 7,720 (5,730 to 10,400) |
| Completed writes/s | 20,000 | 20,000 | 17,600 (17,200 to 18,500) |
| Read p99 | 1.5 and 1.9 | 1.0 (0.97 to 1.1) | 7,550 (5,400 to 10,300) |
| Read p99 once local | 0.79 and 0.85 | 0.64 (0.64 to 0.65) | 8,520 (6,880 to 11,300) |
| Neighbours' write p99, on the worse host | 0.91 and 1.6 | 0.80 (0.79 to 0.81) | 8.2 (7.7 to 8.4) |
| Longest pause | 2.9 and 9.3 | 2.3 (1.7 to 2.7) | 57 (46 to 71) |
| Time until reads are local, s | 36 and 39 | 32 (25 to 32) | 74 (64 to 75) |
| Copy, MiB/s | 67 and 75 | 84 (83 to 109) | 35 (34 to 40) |
| CPU per write before, three hosts, polling included, µs | 210 and 215 | 271 (270 to 272) | 373 (367 to 375) |
| Cores, all daemons | 6.3 and 6.6 | 11 | 11 |

The device's synced write takes 23 µs, and the round trip 21 µs. The columns are from different VMs of one type. Between the two runs of the first column,
0.4.1 had a p99 of 5,100. Three runs of the late build had 1.1 (0.93 to 1.3), and the second column is from that build too.
Uniform writes and vhost-user-blk have no full-size figure.

## Drains on idle cores

```sh
/usr/bin/python3 -m bench.shapes --directory /dev/shm --output-directory results --drain-arguments='--mode first-write --warm-up 2'
```

On tmpfs. Each database sends 20,000 writes/s. The rows of 0.4.1 are from other VMs of the same type; beside 0.5.0, its `small` had 0.60 ms.
**`busy` has regressed.** The probable cause is that its drain uses half of the cores, so that the I/O threads get
[real-time priority](../docs/cores.md#shared-cores) beside idle ones. [The journal](closed-loop-polling.md) has the evidence.

| Shape | Release | Write p99 before | **Across the drain** | Read p99 across it | Longest pause | Until all are local, s |
|---|---|---|---|---|---|---|
| `small` | 0.5.0 | 0.29 (0.27 to 0.37) | **0.74 (0.68 to 1.2)** | 0.65 (0.51 to 1.2) | 2.3 (2.0 to 3.1) | 2.8 (2.6 to 3.3) |
| | 0.4.1 | 0.35 (0.31 to 0.37) | 0.66 (0.63 to 0.75) | 0.69 (0.65 to 0.79) | 3.4 (2.4 to 3.4) | 3.4 (2.4 to 3.4) |
| | [The baseline](baseline.md) | 3.6 (3.5 to 3.6) | 3.0 (3.0 to 3.3) | 4.1 (4.0 to 4.1) | 2.4 (2.4 to 7.0) | 12 (11 to 13) |
| `large` | 0.5.0 | 0.28 and 0.28 | **0.74 and 0.86** | 0.74 and 0.89 | 2.4 and 2.6 | 4.4 and 5.3 |
| | 0.4.1 | 0.46 (0.44 to 0.49) | 0.66 (0.56 to 0.74) | 0.79 (0.62 to 0.93) | 2.8 (2.7 to 3.4) | 3.1 (2.7 to 4.0) |
| `host` | 0.5.0 | 0.56 | **0.93** | 0.87 | 7.3 | 17 |
| | 0.4.1 | 1.2 (0.92 to 1.5) | 0.90 (0.85 to 1.1) | 0.81 (0.77 to 1.1) | 8.4 (7.3 to 8.4) | 19 (18 to 19) |
| `busy` | 0.5.0 | 1.0 | **29** | 28 | 14 | 120 |
| | 0.4.1 | 2.0 and 2.2 | 2.2 and 3.9 | 2.0 and 2.0 | 6.6 and 16 | 36 and 36 |

## Targets

| Measure | Target | Result | Basis | Verdict |
|---|---|---|---|---|
| **Latency and CPU** | | | | |
| `real`, shared cores: write p99 | Under 1 | 1.0 and 1.4 | Modelled | Missed |
| `real`, three reserved cores: write p99; p99.9 | 0.5; 1 | 0.70 (0.65 to 0.74); 2.3 (2.2 to 2.3) | Modelled | Missed |
| Reads once local, p99: shared; reserved | 1; 0.5 | 0.79 and 0.85; 0.64 (0.64 to 0.65) | Modelled | Met; missed |
| Neighbours' write p99: shared; reserved | 1; 0.5 | 0.91 and 1.6; 0.80 (0.79 to 0.81) | Modelled | Missed |
| CPU per write at 20,000/s, three hosts, shared cores | 60 µs | 210 and 215 µs | Modelled | Missed |
| A host with 1,000 requests/s: NBD; vhost-user-blk | 0.1 cores | 0.37; 0.33 with ten guests. A development build had 0.18. | tmpfs, disturbed | Missed |
| Eight databases on a drained host: write p99 | Under 1 | The run timed out. Four, in `busy`, have 29 on the release. | tmpfs, disturbed | Missed |
| One host's 4 KiB writes/s: NBD; vhost-user-blk | 700,000 | 198,000; 75,000 | tmpfs, disturbed | Missed |
| One host's 4 KiB reads/s: NBD; vhost-user-blk | 1,500,000 | 469,000; 120,000 | tmpfs, disturbed | Missed |
| One volume's 4 KiB writes/s: NBD; vhost-user-blk | 500,000 | 54,000; 158,000. A development build had 171,000. | tmpfs, disturbed | Missed |
| One volume's 1 MiB reads: NBD; vhost-user-blk | 5 GiB/s | 1.3; 2.2 GiB/s | tmpfs, disturbed | Missed |
| One shared disk, write p99 across a drain: preallocated; thin | 1.5 times the floor | 5.0, or 3.3 times the floor; the thin run did not end in 2 minutes | Disk, `small` without aging | Missed |
| **A store that is 80% full and aged, with a cold map** | | | | |
| Uniform writes at 20,000/s: p99; p99.9 | 1.25 times a fresh store's | 2.1; 4.1, or 1.3; 1.5 times | Modelled | Missed |
| The same at 88% | No collapse | p99 1.8 and 3.3, at 6,000/s | Modelled, development | Met at that rate |
| Peak writes/s over a fresh store's | 0.6 | 0.68 (48,800 over 71,600) | Modelled; the rig limits both | Met |
| Peak random reads/s over a fresh store's | 0.7 | 0.69 (88,400 over 128,000) | Modelled | Missed |
| Device reads for a cold 4 KiB read | 2 | 1.9 | Modelled | Met |
| Map CPU per write and replica | 20 µs | 5.7 µs | Modelled | Met |
| Device bytes per guest byte: Zipf; uniform | 2; 3.7 | 1.5; 1.5 | Modelled | Met |
| Device requests per MiB of a copy | 16 | 255 | tmpfs, development | Missed |
| Time degraded after a 5 s outage at peak | 5 s | 7.2 s | tmpfs, development | Missed |
| Remote reads beside a complete local copy | Under 1% | At most 0.12% | Modelled | Met |
| A host with 29 TiB: memory; restart after a power loss | 12 GiB; 5 s | [8.2 GiB; 3.0 to 3.7 s](../docs/store.md) | Development; a disk that discards data, and caches at their computed limits | Met |
| Map CPU per write with 45 and with 450 GiB | No growth | 7.8 (6.6 to 7.9); 10.4 (9.9 to 10.6) µs | The same disk, development | Missed: it grows until no two pages share a read |
| **Copies** | | | | |
| Into an idle host, over 25 Gbit/s | 90% of the link | | | Not measured |
| Into an idle host with four devices | 6 GiB/s | One device: 1.2 GiB/s | tmpfs | Not measured |
| CPU per GiB, all hosts | 1.5 s | 3.6 s | tmpfs | Missed |
| The database's relocation in `real`; its p99 over that before | 1 GiB/s; 1.25 | 67 and 75 MiB/s; 0.99 and 1.2 | Modelled | Missed; met |
| On a link that guests load to 80%: p99 over that before | 1.5 | 2.9, and the drain ends. A device at 80% was not measured. | Modelled, development | Missed |
| Local reads in the first second, after 3 s of preparation | 95% | 100% with hot chunks, once all 2 GiB were copied. At 100 MiB/s, a development build had 85 and 90%, and 63% with scattered hot blocks. | tmpfs | Met only if the copy ends in time |
| Write p99 after a move to a distant zone | As before | [14 after, 15 before](feature-measurements.md#a-move-to-another-zone), with round trips of 2 ms within a zone and 5 ms between zones | Separate machines, development, 2,000 writes/s | Met |
| Longest pause between zones at 5 ms, in every mode | 50 | First write: 27 | Modelled, development | Other modes not measured |
| Four hosts of 64 drained at once: p99 over that before | 1.5 | 32 over 22. Before a drain, 0.4 had [1.1 to 2.0](../docs/scale.md). | tmpfs | Missed: the ratio is 1.5 only because the p99 before is worse |
| **Faults** | | | | |
| A migration's destination cannot reach the members | The guest continues | The migration fails before the source releases | Simulated, and tests | Met |
| One volume fills its stores | Others never wait | Another volume's longest overwrite: 17 on stores of 1 GiB, 134 on 256 MiB | tmpfs, development | Missed; see [space](../docs/space.md) |
| Writers saturate a link of 1 Gbit/s: a neighbour's write p99; pause | 18; 50 | 12 to 14; 21 to 33 | tmpfs, development, three runs | Met |
| The same at 50 Mbit/s: pause | 50 | 68 | tmpfs, development | Missed |
| 1% packet loss: pauses under 50 ms | 99% | All 200; the longest 7.1 | tmpfs, development | Met |
| 0.1% packet loss: write p99.9 | 5 | 1.7 and 2.2 | tmpfs | Met |
| The owner loses its links to one; to two members: longest write | 100 | 5.6; 4.7 | tmpfs | Met |
| A migration during a 500 GiB discard: pause | 50 | 6 to 25 in five migrations | Development | Met |
| The same with an I/O limit, or copies on one disk | 50 | Can exceed it | Known issue | Missed |
| A daemon crashes with guest memory mapped: stall | 1 s | 0.30 s (0.27 to 0.31) with one guest of 6 GiB | tmpfs, development | Met; 48 guests not measured |
| A member or its disk fails in `busy`: longest request; p99 over that before | 10; 1.5 | Without a fault, the longest write is already 174 | tmpfs | Missed; faults not measured |
| A host dies with 48 VMs | A destination for each | `host fence` prints them | Tests | Met |
| **Snapshots and clones** | | | | |
| `snapshot create` at 1 GiB; at 16 TiB | 100 | 18; 17 | tmpfs, median of 20 | Met |
| `volume clone` at 1 GiB; at 16 TiB | 100 | 28; 29 | tmpfs, median of 20 | Met |
| Longest write during a snapshot, at 20,000/s | 2 | 2.6, and at most 4.7; 2.0 without a snapshot | tmpfs, median of 20 | Missed |
| A drain with 32 snapshots, over one without: write p99; read p99 | 1.1 | 2.4; 2.4 ms with them. The run without them was disturbed: 13; 9.1 ms. | tmpfs | Not measured |
| Volumes without snapshots | No cost | Not isolated from the release's other changes | | Not measured |
| 48 clones read their image on one host: transfers of each block | About 1 | 1.0 | tmpfs | Met |
| 1,000 clones boot on 64 hosts | The parent is no bottleneck | By arithmetic its three hosts are one, for about 5 s | | Not measured |
| Incremental send; rollback, of 8 and of 73 MiB in 16 TiB | Follows the changes | 90 and 300; 200 and 1,200 | tmpfs, development | Met |

## Earlier figures

The page on performance had these before. Unless stated they are from release 0.4.0, and a range is of three runs.

### The shape `real`

Development builds of 0.5.0, one run each, in ms. They predate the [pauses near the real-time limit](../docs/cores.md#shared-cores), which were not timed on an idle machine.
They did not alternate with 0.4.1, and the rig has since let writes to a file run in parallel.

| Run | Write p99 before | **Across the drain** | p50 | p99.9 | Read p99 | Copy, MiB/s |
|---|---|---|---|---|---|---|
| Shared cores | 2.2 | **3.0** | 0.54 | 4.9 | 3.5 | 82 |
| Shared cores, `--scale 0.5` | 2.7 | **3.8** | 0.60 | 7.2 | 4.5 | 66 |
| `--reserved-cores 2 --scale 0.5` | 0.63 | **0.85** | 0.34 | 1.3 | 1.2 | 64 |

The floor's p99 was 0.24 to 0.25 in the last two. The slowest writes [wait for the volume's thread](volume-thread.md).

Release 0.4.1 under [`bench.real`](../docs/bench.md#benchreal), on an idle 32-core AMD EPYC VM: shared cores, skewed writes, NBD. The devices are
modelled in memory, so this is no durability result. `cold` and `real` use the release with the patch that scales RocksDB's cache.
Times are in ms, and are across the drain unless stated.

| | `none` | `dense` | `cold` | `busy` | **`real`** |
|---|---|---|---|---|---|
| **Write p99** | 0.89 (0.78 to 1.3) | 0.81 (0.80 to 0.84) | 1.2 (0.84 to 1.8) | 5.0 (4.8 to 5.1) | **14,400 (13,800 to 18,500)** |
| The floor's p99 | 0.20 | 0.20 | 0.20 | 0.19 | 0.20 |
| **Ratio to the floor** | 4.5 | 4.0 | 6.5 | 26 | **77,000** |
| Write p99 before | 0.52 | 0.53 | 0.76 | 4.1 | 255 (102 to 375) |
| Write p50 | 0.35 | 0.35 | 0.42 | 0.92 | 6,100 |
| Write p99.9 | 2.8 | 1.6 | 3.3 | 6.8 | 14,600 |
| Longest write | 3.8 | 6.3 | 5.0 | 8.8 | 14,600 |
| Worst one-second p99 | 2.8 | 3.4 | 2.9 | 6.0 | 14,600 |
| Completed writes/s | 20,000 | 20,100 | 20,000 | 20,000 | 16,900 (16,600 to 17,400) |
| Read p99 | 1.1 | 1.0 | 14 (13 to 16) | 5.5 | 14,500 |
| Source neighbours' write p99 | 2.8 | 2.8 | 3.1 | 4.4 | 7.6 |
| Pause | 3.7 | 3.9 | 5.0 | 6.0 | 72 (72 to 96) |
| Time until reads are local, s | 8.9 | 32 | 12 | 14 | 100 (91 to 110) |
| Copy, MiB/s | 104 | 86 | 74 | 63 | 25 (23 to 28) |
| CPU per write before, three hosts, µs | 303 | 323 | 382 | 165 | 386 |
| Cores, all daemons | 11.6 | 11.6 | 15.0 | 5.7 | 10.6 |
| Device reads per random read | 1.0 | 1.0 | 1.8 | 1.0 | 3.7 |

Each cell is the median of three runs. The database has 3 GiB in `dense` and `real`, and otherwise 1 GiB.

| Variant of `real` | Runs | Write p99, ms | Completed writes/s | Copy, MiB/s |
|---|---|---|---|---|
| 0.4.1, `--reserved-cores 2` | 2 | 1,240 and 1,420 | 19,500 and 19,200 | 72 and 70 |
| 0.4.1 without the patch, so that RocksDB caches the map | 1 | 359 | 20,000 | 57 |

Uniform writes and vhost-user-blk were not measured.

#### The rig

`bench.real --rows device`; the median of three runs. The network's round trip is 21 µs.

| Request | p50, µs | p99, µs |
|---|---|---|
| Synced 8 KiB write | 19 | 23 |
| 4 KiB read through io_uring | 82 | 96 |
| The same beside 400 MiB/s of writes | 84 | 383 |
| The same beside 2 GiB/s of writes | 100 | 416 |
| `pread()`, as the map uses, with the thread's wake-up | 114 | 146 |

A device peaks at 225,000 reads/s and 2.7 GiB/s of writes. Its one server thread does not reach the model's 500,000 and 3.

### A full store

`bench.real --rows store-fresh,store-80,store-88 --scale 0.15 --write-rate 6000 --duration 2` on 8 cores of a shared VM, with modelled devices.
Each cell is the range of two runs. Times are noisy, and one core serves all six devices, which limits the peaks.

| | Fresh | 80% full, aged | 88% | Target at 80% |
|---|---|---|---|---|
| Write p99, uniform, ms | 0.73 to 1.6 | 4.8 to 5.1 | 1.8 to 3.3 | 1.25 times fresh: **missed** |
| The same, Zipf | 0.97 to 1.3 | 2.0 to 2.3 | 1.1 to 1.3 | |
| Peak 4 KiB writes/s | 46,000 to 50,000 | 23,000 to 25,000 | 22,000 to 23,000 | 0.6 times fresh: **missed** |
| Peak 128 KiB writes/s, after those | 3,500 to 4,000 | 570 to 640 | 420 to 460 | |
| Peak random reads/s | 61,000 to 73,000 | 55,000 to 58,000 | 52,000 to 53,000 | 0.7 times fresh |
| Device reads per random read | 1 | 1.92 | 1.92 | 2 |
| Device reads per sequential MiB | 8 | 200 to 240 | 190 to 250 | 16: **missed** |
| Device bytes per guest byte, uniform, map included | 1.7 to 1.8 | 1.7 to 1.8 | 1.9 to 2.0 | 3.7; 2 for Zipf, which measures 1.7 |
| Map CPU per write, µs, uniform | 2.3 to 2.7 | 20 to 30 | 23 to 26 | 20: **missed** at this rate |
| Remote reads beside writes | 0 | 0 | Under 0.1% | Under 1% |

One full-size run at 80% on 32 cores, with 20,000 writes/s, had 1.5 device bytes per guest byte and 5 µs of map CPU per write. [The journal](recycling.md) compares cleaning.

### The main job

Each database sends 20,000 writes/s. Times are in ms. Guests switch over by their first write, except in one run of `busy`.

| Shape | Write p99 before | **Across the drain** | Read p99 across it | Longest pause | Drain, s | All copies, MiB/s | Cores, all daemons |
|---|---|---|---|---|---|---|---|
| Memory, `small` | 0.25 (0.21 to 0.31) | **0.36** (0.35 to 0.53) | 0.39 | 2.3 | 1.4 | 920 (370 to 920) | 13 |
| Memory, `large` | 0.50 (0.19 to 0.73) | **1.2** (0.34 to 1.8) | 1.4 | 3.8 | 2.8 | 600 (210 to 780) | 12 |
| The same load on 1 GiB | 0.26 (0.21 to 0.82) | **0.45** (0.38 to 1.8) | 0.60 | 3.9 | 2.6 | 460 (190 to 1,120) | 12 |
| Memory, `host` | 0.95 (0.90 to 1.2) | **0.92** (0.87 to 1.2) | 0.96 | 9.7 | 18 | 590 | 14 |
| Memory, `busy` | 1.3 (1.2 to 1.9) | **2.1** (1.8 to 5.3) | 1.5 | 7.9 | 36 | 350 | 17 |
| Disk, `large` | 5.5 (1.6 to 40) | **13** (4.1 to 63) | 4.5 | 5.1 | 17 | 93 | 11 |
| The same load on 1 GiB | 8.4 (6.8 to 15) | **25** (16 to 51) | 15 | 9.2 | 8.0 | 146 | 11 |

Beside the runs on disk, the floor's p99 was 1.5 ms (1.3 to 5.3). Without a drain, three hosts on that disk have a p99 of 0.75 ms
(0.73 to 0.84), and 3.1 ms (2.6 to 3.8) while thin stores grow. Five thin stores did not sustain `large` on it.

![Write latency and locality over a drain of `large` in memory](../docs/drain.svg)

Apart from the shape `real`, the other figures on this page are from 0.4.0. These compare the releases with the first command above, in alternating runs on an otherwise idle VM:

| Memory, `large` | Write p99 before | Across the drain | Longest pause | Drain, s |
|---|---|---|---|---|
| 0.4.0 | 0.41 (0.35 to 0.44) | 0.72 (0.67 to 1.5) | 3.2 (2.9 to 5.4) | 3.4 (2.8 to 5.1) |
| 0.4.1 | 0.45 (0.38 to 0.82) | 0.80 (0.79 to 0.87) | 2.2 (2.2 to 4.2) | 4.2 (3.4 to 5.7) |

### Migration pause

From the guest's stop until its first write has completed on the destination. A command's start, about 7 ms, is included.
Each cell has the p50 and the maximum, in ms. The goal is 50.

| Condition | First write | Prepared `migrate` | Unprepared `migrate` |
|---|---|---|---|
| Memory, 20,000 writes/s, 30 migrations | 2.0; 3.2 | 10; 14 | 10; 13 |
| Memory, 48 VMs at once, four times | 6.8; 11 | 19; 45 | 24; 41 |
| Separate machines, 5 ms round trip, 30 migrations | 22; 31 | 45; **65** | **56; 68** |
| The same, with etcd's disk at 100 IOPS | 25; 34 | 46; **62** | **62; 83** |

The [libvirt hook](../docs/qemu.md) uses the first column.

Beside writers that saturate a link of 1 Gbit/s, a switchover takes at most 33 ms. At 1% packet loss it takes at most 7 ms. Both are from
[`bench.bad_links`](../docs/bench.md#benchbad_links) on tmpfs; [the journal](bad-links.md) has the runs.

### Work on large volumes

In memory. Each cell has the duration, a daemon's peak memory, and a neighbour's slowest request, whose goal is 10 ms.
In a drain, that includes the neighbour's own `volume migrate`. An empty cell was not measured.

| Work | 500 GiB | 5 TiB |
|---|---|---|
| Drain | 2.3 s, 370 MiB, 14 ms | 6.3 s, 551 MiB, 12 ms |
| Planned restart with 48 volumes | 0.6 s, 394 MiB, 5.1 ms | |
| Catch-up after 60 s, or 10 s at 5 TiB | 2.3 s, 321 MiB, 3.2 ms | 1.0 s, 477 MiB, 1.1 ms |
| Unaligned discards | 4.9 s, 303 MiB, 10 ms (6.5 to 13) | |
| 64 reads of 32 MiB | 4.4 s, 344 MiB, 11 ms (3.7 to 11) | |
| 20 times `volume show` | 2.4 s, 259 MiB, 1.3 ms | |
| A spare's trim | 2.3 s, 269 MiB, 3.1 ms | |
| Deleting 48 volumes | 1.0 s, 426 MiB, 3.3 ms | |

### Throughput and sharing

| In memory, over vhost-user-blk | Default threads | One I/O thread | Goal |
|---|---|---|---|
| One database's write p99, ms | 0.18 | 0.24 | 0.25 |
| Databases on a host, each with a p99 under 1 ms | 6 | | 8 |
| One volume, 4 KiB writes/s | 267,000 | 170,000 | |
| The same beside light neighbours | 149,000 | 145,000 | 200,000 |
| Eight volumes on four devices | 378,000 | 106,000 | 400,000 |
| CPU per write of one volume, on all hosts, with polling, µs | 23 | 27 | 12 without polling |
| A host with 48 idle volumes, % of a core | 1.9 | 1.1 | 2 |

Beside a volume that saturates the host over NBD, with requests of 512 B to 1 MiB, a quiet one's write p99 is 0.9 to 2.9 times its own,
and at most 1.3 ms. The goal is 1.5 times.

Beside an export of its volume, a database's write p99 is 0.44 ms (0.41 to 0.58), against 0.42 (0.40 to 0.47) alone.

### Faults during a drain

`remora-bench fault --shape busy --neighbour-size 100GiB`, in memory, one run of each fault. The longest request is that of any
guest outside switchovers; its goal is 20 ms. The goals of the other columns are 1 ms and 1.2.

| Fault | Longest request, ms | The databases' write p99 in the next 10 s, ms | That in the repair, over before |
|---|---|---|---|
| None | 19 | 1.5 | 0.55 |
| A member is killed, paused or wiped | 20 to 29 | 3.2 to 5.3 | 0.87 to 1.2 |
| A member's disk is slow, throttled, hung, full or failed | 24 to 44 | 2.5 to 3.9 | 0.53 to 1.5 |
| The owner's disk is slow, throttled, hung or full | 20 to 49 | 2.1 to 6.3 | 0.79 to 1.6 |

After a failure of the owner's disk, guests continued, but one volume did not have exactly three complete copies within 150 s.
