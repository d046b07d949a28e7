# Sharing a host

## The stall detector

Seastar interrupts a long task with a timer signal and prints a backtrace. The package is stripped, and
a signal says nothing about time off the core, so the reactor instead reads the clock after each handler
and keeps the longest one's `typeid`. Thread CPU time needs a system call, so it is sampled every
500 µs of activity and after a stall. libstdc++ 12 cannot demangle the lambda of `Lifetime::guard`. I
blamed its template parameter list, but `auto` parameters fail too, so those names stay mangled.

## Large requests

64 connections with a 32 MiB read each took a daemon to 5.3 GiB. A budget per volume in the NBD server
was not enough: the detector still showed one iteration with 32,731 page faults. Reads of holes complete
through deferred callbacks, so a limit in flight does not end an iteration. Reads now have both limits,
and the same test stays below 256 MiB.

Streaming a reply in chunks would need less memory, but simple replies and `DF` cannot report an error
after their first byte. A request therefore keeps one buffer, which is filled and sent in pieces.
Skipping a volume's sockets once it has used its bytes would starve the last ones in epoll's order, so
the active connections divide the bytes.

## The delay window

The window of 96 MiB/s times the mean latency was a rate limit. Its replacement grows until the
volume's latency is a factor above its latency with under 64 KiB in flight. The credit is gone: it let
an idle volume queue 8 MiB ahead of its neighbours.

I expected the window alone to conserve work. It did not: a store wrote one commit at a time below
512 KiB, so its device idled during every sync, and only a queue of a megabyte could fill it.

Simulated, `sim_test --gtest_filter='*ShareA*'`: 8 KiB writes at depth 256 beside 500 writes/s, on
devices of 450 MiB/s. Each cell is the share of the rate alone (57,000/s), and the quiet volume's p99
relative to its own alone. Seed 1.

| A commit is pipelined from | Factor | Latency 150 to 400 µs | Latency 15 to 30 µs |
|---|---|---|---|
| 512 KiB | 1.5 | 27%, 1.4x | 76%, 2.2x |
| 512 KiB | 2.5 | 55%, 2.0x | 88%, 3.1x |
| 64 KiB | 1.75 | 87%, 2.0x | 90%, 2.7x |
| 64 KiB | 2 | 96%, 1.9x | 93%, 3.0x |
| 32 KiB | 1.4 | 80%, 1.5x | 80%, 1.8x |
| 32 KiB | 1.5 | 83%, 1.7x | 82%, 1.9x |
| **32 KiB** | **1.75** | 94%, 1.8x | 91%, 2.3x |
| 32 KiB | 2 | 95%, 2.0x | 92%, 2.6x |

No setting reaches 1.5x on the fast device. That needs a quiet volume's records to pass the queue at the
store. The model has no CPU cost, and its syncs overlap freely; on a real disk
[one commit in flight](tail-latency.md#fair-share) once had the better tail, so this needs a measurement.

Four saturating volumes first settled at four times the base latency. One that the others had pushed to
the minimum window took their queue for its base, and skipped the next common probe. Such samples now
count little, and every volume whose window is full joins each probe. The table predates that change.
The final code, over eight seeds:

| Load | Share of the rate alone | The quiet volume's p99 | Target |
|---|---|---|---|
| Writes, 150 to 400 µs | 91 to 96% | 1.7 to 2.1x | 2x, met by six seeds |
| Writes, 15 to 30 µs | 90 to 93% | 2.3 to 2.6x | 1.5x, missed |
| Reads, 150 to 400 µs, factor 1.3 | 91 to 99% | 1.2 to 1.3x | 2x |

## Hedged reads

A read's timeout of 250 ms never fired on a disk that answers in 200 ms. Reads now have no timeout and
share one timer, which asks the next member after four times the mean latency. I rejected choosing the
member by its mean latency, which goes stale while it is avoided, and a backoff that resets with time: at
50,000 reads/s a healthy disk has an outlier every second. It resets after 64 replies in time instead.
