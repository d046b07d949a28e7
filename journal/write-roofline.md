# What a write still costs, and what was tried against it

All figures are from 32-core VMs with stores on tmpfs, unless stated. They are single runs, in µs. The hypervisor's load
changed a p99 by up to four times within minutes, so only figures from one sitting are compared.

## The roofline

Without batching, a write needs these steps. The times are a profile of one database at 20,000 writes/s and 1,000 reads/s over NBD,
divided by its writes. Its p50 was 83 and its p99 231.

| Step | System calls | Copies of the data | Volume's thread | Local store | Each remote member |
|---|---|---|---|---|---|
| The guest's socket, and the entry into socket calls | 2 | 1 | 7.5 | | 0.9 |
| TCP send, which on loopback includes the delivery | 2, and 1 per member | 2 | 11.6 | | 5.3 |
| TCP receive | 2, and 1 per member | 1 per member | 2.0 | | 1.2 |
| TLS | | 2, and 1 per member | 1.9 | | 1.0 |
| The data file | 1 per store | 1 per store | | 3.1 | 2.6 |
| remora's own code: checksums, frames, the map, the log's buffer | | 1, and 1 per store | 3.5 | 4.0 | 1.4 |
| **Sum** | | | **26.5** | **7.1** | **12.4** |

That is 58 µs on three hosts, of which the kernel has 44, TLS 4 and remora 10. Polling takes the rest of four cores, and
avoids all wake-ups. At the peak of one volume, batches spread the system calls, and a write costs 23 µs with polling. Getting to
12 would need fewer bytes through the kernel's TCP, and not less of remora's code. For that reason registered buffers, LTO and PGO were not built.

## Together or apart

| Over vhost-user-blk, one sitting | Apart (default) | One I/O thread | 0203682 |
|---|---|---|---|
| One database, write p50 and p99 | 77, 177 | 112, 240 | 97, 216 |
| Its read p50 | 36 | 58 | 46 |
| One volume, writes/s | 267,000 | 170,000 | 119,000 |
| Beside light neighbours | 149,000 | 145,000 | 73,000 |
| Eight volumes on four devices | 378,000 | 106,000 | 93,000 |
| CPU per write of one volume | 23 | 27 | 36 |
| 48 idle volumes, % of a core | 1.9 | 1.1 | 5.8 |

The last two columns differ mainly by batched frames, so those gain about 1.4x for one volume. Threads gain 3.6x for a host.
Idle volumes had cost 9% until their heartbeats were aligned. One to seven databases had a worst p99 of 187, 213, 352, 561, 868, 991 and 1,204.

## A full host

A temporary build summed the iterations above 200 µs by handler, and read each thread's scheduler delay. In `host`, with neighbours
of 20 GiB, threads that slept between bursts waited for a core for 5 to 11% of the time, and a `sendmsg` that woke one took 55 to 65 µs
instead of 22. I had blamed the large requests. With polling across bursts, the database's thread spends 5% of its time in long
iterations: 56% of that in `sendmsg`, and 20% in receiving from guests. Two databases on one thread make that 48%.

| Variant | Write p99 before | During the drain | Cores | Kept |
|---|---|---|---|---|
| *First sitting:* poll for 1 ms after an event | 712 | 888 | 10 | |
| Large requests in parts of 32 KiB, idle window 64 KiB | 786 | 675 | 10 | No: more system calls, and the neighbours' p99 rose by a third |
| The same, and a window of at most 64 KiB | 958 | 786 | 11 | No |
| The second, and polling for 0.1 ms | 2,392 | 1,916 | 8 | No |
| The second, never suspending the polling | 602 | 1,044 | 11 | No |
| *Second sitting:* each event earns 1 ms of polling | 708 | 1,028 | 13 | |
| It earns 0.4 ms | 790 | 765 | 12 | 0.5 ms |
| A shared core suspends polling for 2 ms, not 100 | 614 | 831 | 17 | 20 ms |
| That, and background threads under `SCHED_IDLE` | 892 | 876 | 18 | No |
| That, and large outputs encrypted inline | 1,056 | 925 | 17 | No |
| That, 0.4 ms, and a thread per volume | 602 | 602 | 13 | No: `busy` collapsed, though in a phase in which the hypervisor took cores away |

Growing malloc's heaps by 64 MiB lowered one database's p99 in six of six pairs, by 1 to 26%.

At full size, `host` then had 0.92 ms across the drain and `busy` 2.1. What remains in `busy` is four databases on three volume threads, and the
drained host's store thread, which is 92% busy receiving all 48 streams. Moving a busy volume to another thread would help the first. I did not build
it: with today's mechanisms it needs a takeover, which would put etcd into the guest's path.

## Sharing against throughput

A saturating volume's delay window tolerates 1.75 times its base latency, which on tmpfs is too little for large batches. One sitting:

| Variant | Its writes/s alone; beside light neighbours | A quiet volume's write p99 beside it, eight loads |
|---|---|---|
| **As it is** | 163,000; 97,000 | 467 to 1,245 |
| It tolerates at least 500 µs | 206,000; 138,000 | 840 to 1,245 |
| That, and 64 KiB per connection and iteration | 163,000; 101,000 | 770 to 1,253 |
| That, with 1 ms | 155,000; 106,000 | 840 to 2,179 |

The quiet volume alone had 330 to 387. No variant meets both goals, so the one that protects it stays. Passing the queue would need a
connection per volume, since most of that queue is in socket buffers.
