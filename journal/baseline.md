# The baseline

The first complete version is commit `552f9550524d6977ec191c0a443e980abfb2d3be`, tagged `baseline`.
Later versions are measured against it.

All runs are on an isolated 32-core VM whose one virtio disk all hosts share, with 20,000 writes/s and
1,000 reads/s, four neighbours, and a prepared switchover by command. The floor probe ran with two
commits in flight, before and after each run. Latencies are of the database's writes, in µs.

## Its defaults

`dev up --nodes 6` (thin stores) and `remora-bench drain --size 2GiB --duration 10`.

| Run | Floor p50 | Floor p99 | Before p50 / p99 | During p50 / p99 | After p50 / p99 | Writes/s during | Pause, ms | Locality after, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 556, 514 | 1,101, 1,450 | 1,401 / 4,686 | 1,688 / 28,312 | 1,942 / 8,782 | 19,997 | 39.6 | 26.1 |
| 2 | 553, 550 | 3,058, 1,030 | 1,188 / 3,867 | 5,637,145 / 10,163,839 | 9,395,241 / 10,097,949 | 13,072 | 36.5 | 28.8 |
| 3 | 488, 482 | 2,555, 1,112 | 1,139 / 4,178 | 1,442 / 13,828 | 1,810 / 9,896 | 19,993 | 32.0 | 25.4 |

## Preallocated stores of 4 GiB

`dev up --nodes 5 --capacity 4GiB --preallocate` and `remora-bench drain --size 1GiB --duration 6`,
alternately with 634b147.

| Commit | Floor p99 | Before p50 / p99 | During p50 / p99 | Writes/s during | Pause, ms | Locality after, s |
|---|---|---|---|---|---|---|
| `baseline` | 1,949, 1,031 | 819 / 2,720 | 2,523 / 1,602,224 | 18,158 | 34.1 | 14.4 |
| 634b147 | 1,276, 1,122 | 725 / 2,507 | 1,163 / 241,172 | 19,812 | 32.6 | 13.5 |
| `baseline` | 1,073, 2,768 | 1,147 / 7,930 | 377,487 / 843,055 | 19,676 | 34.1 | 14.7 |
| 634b147 | 959, 2,456 | 692 / 3,293 | 1,532 / 654,311 | 19,392 | 25.9 | 13.9 |
| `baseline` | 1,131, 1,065 | 893 / 17,039 | 1,845,494 / 2,684,355 | 16,618 | 46.3 | 15.6 |
| 634b147 | 970, 1,033 | 840 / 3,064 | 1,278 / 221,250 | 19,866 | 44.4 | 12.8 |

## Against the first targets

Every read was right, and `min_durable_copies` stayed 3. The pause was under 50 ms in every run. The
rate was sustained in two of the baseline's six runs, and p99 was never within 3x of the floor's.

A latency of seconds is a backlog: the guest has 256 queue slots, so it falls behind whenever commits
take more than 13 ms, and the open loop counts the wait.

## The backlog late in a drain

I suspected the start of cleaning on the 4 GiB stores, and alternated them with stores of 5 GiB on
dbb1f94. That guess was wrong. The 4 GiB runs cleaned and kept up (p99 during the drain 15.3, 20.3 and
4.1 ms). All three 5 GiB runs fell behind (654, 453 and 277 ms) with no cleaning, starting near the end
of the drain. At that point the disk's mean flush time rose from about 100 µs to between 300 and
650 µs, and stayed high after the copy had ended, while fewer bytes were written than before. The
larger stores write 5 GiB more before the run, so a limit of the virtual disk is plausible, but not shown.

## Work on large volumes at bbcdba1

In memory. Each cell has the duration, a daemon's peak memory, and a neighbour's slowest request, whose goal is 10 ms.

| Work | 500 GiB | 5 TiB |
|---|---|---|
| Drain | 13 s, 444 MiB, 2.9 ms | 80 and 69 s, 592 MiB, 22 and 81 ms |
| Planned restart with 48 volumes | 0.5 s, 177 MiB, 0.7 ms | 0.9 s, 204 MiB, 7.5 ms |
| Catch-up after 10 s | 4.1 s, 226 MiB, 2.9 ms | 4.6 s, 404 MiB, 14 ms |
| Unaligned discards | 7.7 and 5.3 s, 249 MiB, 26 and 6.6 ms | 45 s, 412 MiB, 5.9 ms |
| 64 reads of 32 MiB | 6.8 and 5.2 s, 288 MiB, 50 and 7.4 ms | 4.0 s, 434 MiB, 33 ms |
| 20 times `volume show` | 2.5 s, 196 MiB, 5.6 ms | 4.0 s, 352 MiB, 4.2 ms |
| A spare's trim | 9.0 s, 206 MiB, 7.7 ms | 91 s, 367 MiB, 6.3 ms |
| Deleting 48 volumes | 0.9 s, 697 MiB, 1.8 ms | 23 s, 3,615 MiB, 8.8 ms |

## Figures of version 0.3.0

These have not been repeated with several I/O threads. They are on disk, with volumes of 1 or 2 GiB.

```sh
/usr/bin/python3 -m bench.compare --directory /var/tmp --output-directory results --size-mib 1024 \
  --capacity-mib 4096 --duration 2 --up-arguments=--preallocate --floor-probe PROBE --ceph-script SCRIPT
```

| Median of three runs | remora | Floor or device | Ceph RBD 16.2, four OSDs, behind `qemu-nbd` |
|---|---|---|---|
| Write at depth 1, p50, µs | 348 | 357 | 2,753 |
| Peak 4 KiB writes, thousands/s | 85 | 203 | 3.2 |
| Read at depth 1, p50, µs | 99 | 115, with a null NBD server | 823 |
| Peak 4 KiB reads, thousands/s | 66 | 126 | 27 |
| 1 MiB writes, MiB/s | 551 | 704 for three copies | 269 |
| 1 MiB reads, MiB/s | 1,500 | 2,080 | 963 |

On four 8-core VMs, joined by tunnels that saturate near this load, six drains had a p99 of 38 ms (11 to 67),
and the floor 73 ms (8.5 to 163).

### Migration and relocation

At 20,000 writes/s, unless the row says otherwise.

| Measure | remora | Goal |
|---|---|---|
| Pause, first write, 1,000 migrations of 2 GiB with 128 MiB of data | p50 4.7 ms, p99 25 ms, maximum 41 ms | p99 5 ms |
| The same of 500 GiB | p50 3.6 ms, p99 14 ms, maximum 22 ms | The same |
| Unprepared, with the CLI, 100 migrations of each size | p50 29 and 19 ms, maximum 41 and 24 ms | Maximum 50 ms |
| 48 light VMs at once, four times, in three runs: first write; prepared, with the CLI; unprepared | Maximum 16 to 24 ms; 29 to 31 ms; 62 to 64 ms | Maximum 50 ms |
| Relocation without guest I/O | 747, 702, 655 MiB/s; the device copies 670, 625, 609 | 70% |
| Local reads at resume, skewed, on separate machines, four runs of version 0.2.0 | 90 to 97%, with 25 to 68% of the chunks copied | 90% |
| Read p99 after that copy | 0.24, 0.74, 1.8 and 5.1 ms; before it 0.19, 0.24, 2.2 and 0.51 | 1 ms |

An unprepared pause contains the CLI's start and several round trips to etcd; on separate machines it
took 37 to 97 ms in version 0.2.0. Prepare a migration and let the guest switch over, as the
[libvirt hook](../docs/qemu.md) does, to keep all of that out of the pause.

### Faults

One run of `remora-bench fault` at 20,000 writes/s.

| Event | Result | Goal |
|---|---|---|
| A member is killed | Longest write 4.4 ms; 6.5 ms without the fault | 20 ms above |
| A member is paused | 11.4 ms; 2.7 ms without | 20 ms above |
| The owner dies; `attach --force` | First write after 1.20 s | 2 s |
| The owner's daemon crashes and restarts | First write after 1.31 s | 3 s |
| A member returns after 10 s | Copies 0.94x the changed bytes | 1.2x |

### Footprint

`dev up --nodes 8` takes 1.1 s, and an idle, empty host uses 0.3% of a core, 29 MiB of memory and
43 MiB of disk. A `dev` cluster is thin by default, which about doubles the write p99 and can fail to
sustain 20,000 writes/s through a drain on a shared disk: use `--preallocate` for measurements.
