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
