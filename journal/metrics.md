# Metrics and the status page

All timings are from a busy 32-core VM (load average 20 to 85), so compare only within a table.

## Libraries, without a slower CLI

`remora` starts inside the migration pause, and Debian has cpp-httplib and prometheus-cpp only as
shared libraries. cpp-httplib also brings three Brotli libraries.

| `remora volume --help`, 500 alternating runs | p50, ms | Minimum, ms | Lines of `ldd` |
|---|---|---|---|
| Before monitoring | 8.08 | 4.91 | |
| Both libraries linked | 11.17 | 6.98 | 19 |
| Both in a module that the daemons `dlopen` (kept) | 8.10 | 5.06 | 13 |

Not built:

- A separate exporter process. It is one more unit, certificate and alert on each of 600 hosts.
- Lazy binding of the system libraries into the executable. It breaks under `-z now`.
- prometheus-cpp's registry and exposer. Its counters are atomic and its histograms take a lock, so
  only its data types and its serializer are used.

The price is a second file. A copied binary without it still serves guests, and logs why it has no
metrics. The same holds for an occupied port: 0.1.0 configurations have no `http_address`, and several
of them may share a machine, so failing to bind must not stop a daemon.

Three defaults of cpp-httplib 0.11 had to change: `SO_REUSEPORT` lets two daemons share a port
silently, idle connections hold a thread for 5 s, and plain bodies are compressed with Brotli. It also
uses `select()`. I expected that to fail above 1,024 descriptors; a test shows that it does not. It
accepted 50,000 header lines, so any local user could have exhausted a daemon's memory. A subclass
now bounds each request's size and duration.

## Timing requests

A million writes into a device that completes at once, best of 15 runs, repeated three times:

| Variant | ns for each request | Added |
|---|---|---|
| No decorator | 9 | |
| Time every request | 93 to 111 | 84 to 103 |
| Count every request, time one in up to 64 (kept) | 20 to 23 | 12 to 14 |

The rest is mostly the decorator itself: a virtual call, and one more move of the buffer and the
callback. Avoiding that would mean counting in each frontend.

My first sampler timed every n-th request, with an odd n adapted to the rate. I thought that choosing
the request before it ran made it unbiased. A test with batches of 32, whose last request is slow,
counted 8,086 slow requests instead of 10,000: n depended on the time since the previous sample, and
so on the position in the batch. Now the group's size is fixed first and a random member is timed,
which is unbiased whatever the sizes are.

Sampling cannot see a request that hangs, so the alert for that uses the owner's state instead.

## A scrape

The reactor copies counters into a message, and an HTTP thread builds and serializes the series. With
48 attached volumes (618 series, 47 kB), the copy took a median of 240 µs and at most 400 µs, and the
whole scrape 3.2 ms. Atomic counters that the HTTP thread reads would remove the 240 µs, but not for
the owners' and stores' state, which is most of the work.

Histograms are per host. One for each volume and operation would be 2.2 million series in the fleet.
The page gets a volume's histogram from its owner on demand instead.

## The page

It calls the leader's read-only RPCs, converted to JSON by protobuf, so it has no server-side logic of
its own and works on a standby instance too. It never lists all volumes: a refresh has the hosts, at
most 11 volumes and 8 events, and a chunk map of at most 512 cells. The first version asked for a whole
page of 1,000 volumes to show ten, which took 48 ms and 265 kB.

It rebuilds each section every second and patches the differences into the document. Replacing the
sections would be simpler, but closes tooltips and drops clicks.
