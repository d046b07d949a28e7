# The etcd client

## Problem

etcd's API is gRPC, and nothing else in remora needs gRPC. But the daemons and the CLI are one
binary, and a CLI command can be part of a migration's 50 ms pause. An idle host must also stay
under 64 MiB and 1% of a core. All figures are from a busy 32-core VM.

## Static linking

A program that links the etcd client and returns from `main` at once, median of 40 runs, twice:

| Linking of gRPC, protobuf and Abseil | Lines of `ldd` | Start-up, ms |
|---|---|---|
| Shared | 59 | 16.2, 17.4 |
| **Static** | 11 | 7.2, 6.2 |
| `/bin/true`, for comparison | | 1.4, 1.0 |

The whole `remora` binary needs 15.4 ms for `--version` with RocksDB shared, and 11.8 ms with RocksDB
static. `--gc-sections` and packed relocations changed nothing further.

OpenSSL stays shared, so that it receives security updates. gRPC is initialised by the first client,
so a CLI command that needs none starts no gRPC thread.

## Threads

gRPC 1.51 starts a pool thread per core, up to 32, and has no option to limit them. The linker's
`--wrap` makes it see one core:

| Process with one client and two watches | Threads | Anonymous memory | Idle CPU |
|---|---|---|---|
| Unchanged | 39 | 3.7 MiB | 0.14% |
| **One core** | 9 | 2.3 MiB | 0.06% |

Starting a gRPC call encrypts and sends it on the calling thread, so calls start on the completion
queue's thread. A commit costs the reactor 18 µs, and completes in 1.3 ms (p99 4.5 ms).

gRPC's threads can still run when the process exits. OpenSSL's exit handler then frees state that
they use, which LeakSanitizer noticed in 7 of 24 runs, so that handler is disabled.

## Failover

Each endpoint has its own channel. gRPC's `round_robin` was rejected without a measurement: it keeps
sending a share of the calls to a paused member until a keepalive fails, and etcd allows a keepalive
only every 5 s. Here one failed call moves later calls to the next connected endpoint. A watch on a
paused member resumes elsewhere after about 9 s.

Nothing is sent twice, because a failed transaction may have been applied and only its caller knows
how to find out. A call does wait up to 1 s for a connection. Polling for it every 10 ms cost 3% of a
core during an outage, so the interval now grows from 2 to 50 ms.

## Watches

A watch resumes at the last delivered revision, not the next one, and drops the duplicates. etcd
accepts a watch that starts exactly at the compaction revision, although compaction removes that
revision's deletions; with the overlap, that case fails as compacted and causes a new snapshot. So
does a server whose revision is lower than the delivered one, as after a restore from a backup.

On a real cluster, connections closed every few seconds. The first guess was etcd's limit on pings.
The server's HTTP/2 trace showed `RST_STREAM` for a stream without headers, answered by
`GOAWAY PROTOCOL_ERROR`: gRPC sends that for a call cancelled just as it starts, which happened when
a watch was destroyed right after its snapshot. A cancellation now waits until the headers are sent.

## Access control

Users have no password, so there is no bcrypt cost. Setting up eight hosts takes 260 ms. The first
version repeated its grants on every call. Each one raised etcd's authentication revision, which
failed other clients' requests in flight, so existing grants are now read and skipped.

## ThreadSanitizer

Debian's gRPC is not instrumented. Linked statically it caused over 500 reports, and a suppression
by function name would also hide races in remora's callers. That build therefore links the shared
libraries, whose calls into the C library can be ignored by library name. One inline gRPC function
is suppressed by name.
