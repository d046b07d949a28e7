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
