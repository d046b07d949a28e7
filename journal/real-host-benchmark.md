# A benchmark of a real host

## Problem

Every earlier figure for the drain came from fresh or sparse data, a cached map, idle cores and devices that read in 17 µs.
Independent model reviewers showed that each of these flatters the result. Speed work needs one command that has all of the
real conditions, drives any build, and notices when a redesign has removed a condition. [docs/bench.md](../docs/bench.md#benchreal) describes it.

## Where the flash model runs

It must delay data reads and map reads alike, in release 0.4.1, in later builds that use io_uring for the map, and in the floor probe.

| Option | Result |
|---|---|
| A wrapper around `Disk`, or `LD_PRELOAD` | Not built. The first misses RocksDB and old releases, and the second misses io_uring. |
| `null_blk`, `ublk`, `dm-delay`, NBD | Not in the test machine's kernel. |
| A loop device on tmpfs | No model. Its kernel worker competes with the busy guests, which an NVMe drive does not. |
| A loop device on a FUSE file | The same worker. The map would also need a file system, whose page cache hides misses. |
| **A FUSE file system with `direct_io`** | Chosen. The request goes from the caller to a polling server on its own core. |

A direct 8 KiB write at 2,000/s, from a sleeping `fio` on a core without a guest. One run; p50, p99 and p99.9 in µs:

| Device | Idle cores | Busy guests |
|---|---|---|
| FUSE file | 55, 83, 166 | 56, 123, 610 |
| Loop device on it | 70, 148, 272 | 74, 140, 1,351 |
| Loop device on tmpfs | 31, 162, 252 | 25, 101, 3,883 |

The choice has two costs.

- The log is a regular file, not a block device. `RingDisk` therefore sends writes to worker threads while the map syncs, as it does on XFS.
- One server thread reaches 225,000 reads/s, not the model's 500,000. A design that needs more is penalized until the server has more threads.

A wrong guess: `fio` first showed reads of 114 µs, and the model looked 30 µs too slow. That was `fio`'s own wake-up. Polling, it shows 82.

## A cold map

With only `map_cache` reduced, 0.4.1 made 1.01 device reads per guest read: RocksDB's block cache has at least 32 MiB, which holds the
whole map. The run's own check found that. RocksDB is linked statically, so nothing outside the daemon can change it.
Now a `map_cache` below the default also lowers that minimum and the map size per lookup thread. A separate setting for
benchmarks would have been one more thing for users to misconfigure. `bench/real/cold_map_0.4.1.patch` does the same for the release.

A random read then costs 2.9 to 4.4 device reads, one of them for data. The reviewers' calibration on a 144 GiB map predicts 2.5 to 3.3.

## Other choices

| Choice | Reason |
|---|---|
| Six hosts | With two spares, five hosts leave no destination without a member. |
| Aging with the default caches, then a restart | Four rounds take 14 s, with write amplifications of 1.87, 3.22, 3.14 and 3.03. |
| Uniform reads | `large` reads the first block of each chunk. In 3 GiB those are only 768 blocks. |
| No other large volume on the source | Its copy could go to the destination, which would then not admit the database. |
| One scheduling group for all guests | Under systemd, `machine.slice` has one weight beside the daemon's slice. |
| A PID namespace instead of cleanup code | It also works after SIGKILL, and names need not be unique. |

## Results

[release-figures.md](release-figures.md#earlier-figures) has all measures. These are the runs' write p99s across the drain, in ms.
Every floor was between 0.17 and 0.22, and every read was correct.

| Row | Build | Runs |
|---|---|---|
| `none` | 0.4.1 | 1.34, 0.885, 0.782; on another VM 0.737 |
| `dense` | 0.4.1 | 0.840, 0.807, 0.799 |
| `cold` | 0.4.1, patched | 1.20, 1.84, 0.836 |
| `busy` | 0.4.1 | 5.11, 4.82, 5.01; on another VM 5.47 |
| `real` | 0.4.1, patched | 14,428, 13,824, 18,522; on another VM, with 1.5 cores of steal, 26,172 |
| `real` | 0d2b0114, alternating with those | 16,979, 9,932, 20,938 |
| `real`, two reserved cores | 0.4.1, patched | 1,242, 1,418 |
| `real`, but RocksDB caches the map | 0.4.1 | 359, with 1.2 cores of steal |

- **The conditions multiply.** Alone, none costs more than 5 ms. Together they leave less capacity than the offered load, so the p99 measures
  a backlog that grows with the drain's length. Until a build sustains the load, compare its completed writes/s.
- Reserved cores do not end the overload. The cause was not profiled. One guess is that checkpoints wait for lookup threads on the
  shared cores, cleaning waits for checkpoints, and the stores apply backpressure. The rows with two conditions would test it.
- Copies run at 104 MiB/s even in `none`, against 230 to 630 on tmpfs. That was not profiled either.
- Busy guests halve the CPU per write, from 303 to 165 µs, probably because an I/O thread stops polling on a shared core.

Two spares cost nothing measurable on tmpfs. Three alternating runs:

| Shape | 0.4.1 | 77304d7d |
|---|---|---|
| `small` | 0.89 (0.69 to 1.03) | 0.88 (0.54 to 1.32) |
| `large` | 0.59 (0.58 to 0.77) | 0.66 (0.59 to 0.77) |

## Running 0.4.1 on the rig

Release 0.4.1 keeps a small map in RocksDB's cache whatever the settings, and fails the check of `cold`. A patch that changes no default fixes that. The release then gets eight times its own default cache:

```sh
git worktree add ../0.4.1 fafb015
patch -d ../0.4.1 -p1 < bench/real/cold_map_0.4.1.patch && ../0.4.1/scripts/build.sh
sudo /usr/bin/python3 -m bench.real --output-directory results \
  --build build/release --build ../0.4.1/build/release
```

With `--reserved-cores`, the driver pins that release's threads itself.
