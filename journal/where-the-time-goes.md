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
