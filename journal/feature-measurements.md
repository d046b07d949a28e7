# Single runs of commands and features

These figures are from 0.5.0 or earlier, on shared machines. They show orders of magnitude, and have not been repeated since.

## A move to another zone

![Read and write p99 through a move to another zone](zone-move.png)

Eleven real hosts ran on shared VMs of four cores, each with its own virtual disk. The round trip was at least 2 ms within a zone, and 5 ms between the two zones.
The guest made 2,000 writes and 500 reads of 4 KiB a second, all checked. It was suspended for the switchover, so the gap is no measured pause.
Each row is one run, and each figure the median of the seconds' p99.

| Drain | Data | Write p99 before / during / after, ms | Read p99, ms | Copies |
|---|---|---|---|---|
| To the other zone, as in the plot | 96 MiB | 15 / 23 / 14 | 8.7 / 9.8 / 9.6 | Three in 32 s. "After" starts with the last, at 22 s. |
| Within the zone | 1 GiB | 13 / 10 / not measured | 10 / 8.6 / not measured | One in 41 s |

The write p99 returns to its level once the last copy has started. The copies into the other zone ran at only 8 MiB/s, the lowest rate that the default
[`copy_rate_min`](../docs/configuration.md#nodetoml) allows. To repeat this, use the step `guests` of [`bench.fleet`](../docs/scale.md#running-it) with `--drain-delay 15`, and then `bench.fleet.plot`.

## Volume commands

From `python3 -m bench.volume_commands`: one run each on a busy 32-core machine, with data on tmpfs, so they show only the software's overhead.

| Command | 5 hosts, 1 volume |
|---|---|
| `volume list --json` | 0.03 s |
| `volume resize`, `volume limit` | 0.02 s |
| `volume import` of 512 MiB in a 100 GiB raw image | 1.9 s |
| `volume export` of the same to qcow2 | 1.1 s |
| `metadata backup` | 0.07 s |
| `metadata recover` | 1.1 s; a guest's write waited 1.2 s |

Over 10 s, fio reached 2,019 IOPS under `--iops 2000`, and 50.6 MiB/s under `--bandwidth 50MiB`.

## Snapshots

From [`bench.snapshots`](../docs/bench.md#benchsnapshots) on 8 cores of a shared machine, with stores on tmpfs:

| Measure | Result |
|---|---|
| `snapshot create`, at 1 GiB and at 16 TiB | 24 and 20 ms |
| The longest write around a snapshot of one disk and of two, at 20,000 writes/s | 2.1 and 2.6 ms; 1.7 ms without a snapshot |
| An incremental send of 8 MiB and of 73 MiB of scattered blocks, at either size | 0.09 and 0.3 s |
| Their rollback | 0.2 and 1.2 s |

## Clones

[`bench.clones`](../docs/bench.md#benchclones), on tmpfs and 8 cores of a shared machine:

| Measure | Result |
|---|---|
| `volume clone`, at 1 GiB or 16 TiB | 35 ms; at most 41 ms |
| 48 clones read an image on one host | Each block crosses the network once |
| 4 KiB read p50: miss, hit, flattened | 299, 102 and 74 µs |
| `volume flatten` | 288 MiB/s |

## The status page

With 600 simulated hosts and about 26,000 volumes, on a busy 32-core VM, `bench.status_page` loaded the page in 0.23 s. A search took about 30 ms, and a scrape
of the leader 15 ms (medians). The search then compared only names.

## Frontends

From `bench.frontends`. Random 4 KiB requests per second on 256 MiB, as the range of three alternating runs of 3 s. All four
hosts shared one disk on a busy 32-core AMD EPYC VM (load average about 70). The peer is
qemu-storage-daemon with a local file on that disk, direct I/O and io_uring.

| Client | Load | vhost-user-blk | NBD | qemu-storage-daemon |
|---|---|---|---|---|
| fio in a guest | Writes, 20,000 offered | 10,100 to 15,800 | | |
| | Writes, depth 256 | 19,100 to 29,900 | 5,800 to 9,500 | |
| | Reads, depth 256 | 34,400 to 46,200 | 10,300 to 14,300 | 29,700 to 37,300 |
| | Reads, depth 1 | 1,060 to 1,620 | | 1,160 to 1,640 |
| On the host | Writes, 20,000 offered | 20,000 | | |
| | Writes, depth 256 | 35,700 to 70,000 | | |
| | Reads, depth 128 | 86,700 to 96,200 | | 42,800 to 64,600 |
| | Reads, depth 1 | 8,800 to 13,200 | | 7,300 to 15,100 |

The guest had 8 vCPUs under software emulation, which limits every row of it. The client on the host
drives a ring as a guest does, with notifications and interrupts.

## The stall of a planned restart

From `bench.restart`. The longest latency of 20,000 open-loop writes/s across one restart, as the range of three runs. No request
failed. Four hosts and etcd shared one disk on a 32-core AMD EPYC VM. The goal is 200 ms.

| Restarted host | 1 attached volume | 48 attached volumes | 48, and a full-size store |
|---|---|---|---|
| The guest's, by `dev restart` | 81 to 91 ms | 95 to 113 ms | 90 to 108 ms |
| The guest's, by SIGHUP | 66 to 77 ms | 98 to 106 ms | 78 to 98 ms |
| That of another copy, with a small store | 8 to 30 ms | 6 to 35 ms | 5 to 12 ms |

The full-size store is on tmpfs, and has the [chunks and segments of 28.8 TiB](#memory-and-restart)
and cold caches. With 2 GiB of caches, closing it blocks guests for about 70 ms, before the stall.

## A real guest's pause

From `tests.qemu.measure_pause`. The guest writes 4 KiB synchronously in a loop. The pause runs from its last write on the source to
the completion of its first write on the destination, as timed by the host. Migrations on a local file
that both QEMU processes open take turns with those on remora.

| Disk | Minimum | Median | p90 | Maximum | Added to the median, with its 95% interval |
|---|---|---|---|---|---|
| Local file | 47 ms | 108 ms | 176 ms | 301 ms | |
| NBD | 53 ms | 103 ms | 167 ms | 280 ms | -5 ms (-18 to +8) |
| vhost-user-blk | 46 ms | 104 ms | 165 ms | 237 ms | -4 ms (-18 to +7) |

These figures are from software emulation on a busy 32-core VM, with the file and all five hosts on one
disk. They bound what storage adds to the median at under 10 ms, but are too noisy to show its size.

## OpenStack's calls

`/usr/bin/python3 -m tests.openstack.measure_calls` times the drivers' calls and the hook. The goal is 200 ms for each, which an attach and a clone of a volume
do not reliably meet. Each figure is a median of eight, on a 32-core VM at a load average of 100 to 180. An idle machine is not measured.

| Conditions | Create | Clone an image | Clone a volume | Attach to a running guest | The hook's runs in a migration |
|---|---|---|---|---|---|
| On tmpfs, with `nice -n -15`; three runs | 27 to 37 ms | 52 to 81 ms | 177 to 224 ms | 173 to 233 ms | 133 to 162 ms |
| On a disk that other tests load; one run | 62 ms | 259 ms | 340 ms | 405 ms | 242 ms |

## The store

A host holds 144 replicas and 28.8 TiB, in 36 TiB. `remora-store-bench` runs the real store and RocksDB
over **a disk that discards the data** and has no latency, on a busy 32-core AMD EPYC VM.

| Target | Result | Basis |
|---|---|---|
| Memory at most 12 GiB | 8.2 GiB | 1.1 GiB measured, plus the limits of both caches |
| Restart within 5 s after a crash | 3.0 to 3.7 s | Measured, one device, map on tmpfs. Reading it from a device is not included. |

### Write amplification

Uniform random writes cost 0.24 to 0.28 map bytes per byte, with 45 GiB of data as with 450 GiB. A block that cleaning
moves costs as much. Changes of one page within a checkpoint share that cost.

```sh
remora-store-bench DIRECTORY --data 450GiB --capacity 1000GiB --replicas 18 --map-cache 4MiB \
  --checkpoint-interval 32MiB --seconds 45 --reads 100000
```

### Memory and restart

These depend on the number of chunks, pages and segments, so this store has their true numbers, with one block
in each page and small segments. Its map has 8 GiB on tmpfs. The first command takes seven minutes.

```sh
store="DIRECTORY --data 29491GiB --capacity 36TiB --segment 528KiB --page-starts --map-cache 64MiB"
remora-store-bench $store --seconds 100 --crash
remora-store-bench $store [--cold]
```

The store has 1.1 GiB after recovering from a crash. Per TiB of capacity, the page cache adds up to 171 MiB, and RocksDB's
32 MiB. A write rate above the map's speed lengthens the replay up to its [bound](../docs/store.md#checkpoints).

## The rig's device

The row `device` of [`bench.real`](../docs/bench.md#the-rig) measured a p50 of 19 µs for a synced 8 KiB write and 82 µs for a 4 KiB read. The read's p99 was 96 µs, and about 400 µs beside
400 MiB/s or 2 GiB/s of writes. A blocking `pread()` took 114 µs, and the network's round trip 21 µs.
