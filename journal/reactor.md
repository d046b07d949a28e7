# The reactor

## Problem

A 4-KiB write crosses a Unix socket, two TLS connections each way and three synced disk writes, and
must stay within 1.25x of a busy-polling probe. An idle daemon must use under 1% of a core, a host
has hundreds of mostly idle connections, and eight daemons must work on two cores.

All figures are from a busy 32-core VM (load average 4 to 13), over loopback, in runs of about one
second. Differences below about 30% are noise.

## Sockets: epoll, not io_uring

The first guess was one ring for everything. Plain TCP, 4 KiB out and 32 B back, p50 round trip in
µs of three runs:

| Mechanism | Polling | Sleeping |
|---|---|---|
| **epoll, direct `recv` and `send`** | 15.9, 11.2, 16.1 | 78, 87, 102 |
| Multishot ring poll, direct `recv` and `send` | 17.6, 18.7, 17.3 | 98, 72, 83 |
| Ring `recv` and `send`, no task-run flag | 52.4, 52.9, 53.9 | 103, 106, 99 |
| The same with `COOP_TASKRUN` | 18.4, 11.6, 18.3 | 92, 83, 81 |
| The same with `DEFER_TASKRUN` | 17.4, 17.6, 17.5 | 80, 90, 80 |

Without a task-run flag, every completion interrupts the polling thread. The other variants tie, so
other properties decided:

- A ring is torn down asynchronously. After `SIGKILL` and `waitpid`, a listening port that a ring
  polled stayed bound for 6.7 to 7.9 ms; with epoll the first `bind` succeeded. A supervisor that
  restarts a daemon at once would race with that.
- With readiness, the kernel holds no pointer into a stream. Idle streams have no buffers, and
  destruction needs no cancellation.
- The CLI creates no ring. Destroying its network takes 0.3 ms.

Each disk has its own ring with `COOP_TASKRUN`, whose descriptor is in the epoll set.
`DEFER_TASKRUN` was not used: it needs an `io_uring_enter` call in each iteration, and won nothing.
Multishot receive with provided buffers was not measured.

## Polling

A reactor polls for 1 ms after an event, once 16 events have arrived within 1 ms of each other. Each
longer gap halves the count, so isolated RPCs never start polling. It yields in each empty
iteration.

| Test, p50 / p99 in µs | Polling | Never polling |
|---|---|---|
| TLS round trip, 4 KiB | 20 / 45 | 111 / 251 |
| Unix round trip, 4 KiB | 13 / 18 | 75 / 194 |
| Synced 8-KiB write at depth 1 | 134 / 241 | 205 / 341 |
| Eight reactors on two cores, TLS round trips | 38 / 141 and 38 / 119 | 29 / 195 and 37 / 196 |
| Two reactors and two busy loops on two cores | 37 / 2,770 and 36 / 2,567 | 28 / 1,821 and 35 / 2,381 |

The last row is polling's weakness: a yield gives a whole time slice to a thread that never yields,
whereas a woken thread can preempt it. A yield that lasts 500 µs therefore suspends polling for
100 ms. The row includes that rule; its separate effect was not measured.

## Throughput

| Test, one thread on each side | Result |
|---|---|
| 4-KiB requests at depth 128, TLS | 341,000/s |
| The same, Unix socket | 2,036,000/s |
| 1-MiB responses, TLS | 950 to 1,200 MiB/s |
| 1-MiB responses, Unix socket | 3,300 to 6,300 MiB/s |
| tmpfs read or write at depth 1 | p50 27 µs, through io_uring's worker threads |

AES-128-GCM alone runs at 2.1 GB/s here, because OpenSSL 3.0 does not use VAES. It bounds a host's
bulk replication: an owner encrypts each write once per remote member.

OpenSSL works on memory, not on the socket, so that one system call moves up to 256 KiB of records.
A stream moves one such batch per iteration. Output of up to 32 KiB is flushed before disk requests
are submitted, because the remote commits finish last; larger output is flushed afterwards.

With a sleeping client, a larger send buffer on Unix sockets raised 1-MiB responses from 2,640 to
2,790 MiB/s to 4,160 to 4,470 MiB/s (3,800 to 4,970 at Debian's default `wmem_max`). With a polling
client the difference was within the noise.

## Handshakes: on their own thread

The guess was 1 ms per handshake. Connecting and delivering the first byte took 7.4 ms (p99 9.6 ms),
nearly all of it computation. Two thirds was elliptic curve multiplication: this machine's OpenSSL
configuration prefers P-384 for the key exchange, which OpenSSL 3.0 computes with generic code.
remora leaves the choice of group to the system's configuration; OpenSSL's default is X25519.

Several milliseconds on the reactor would stall about 70 writes at 20,000/s for each new
connection. So a second thread connects, completes the handshake and hands over the socket.

## Mistakes

- `bind` rejects a Unix address whose length exceeds `sizeof(sockaddr_un)`. The union that holds it
  is padded by two bytes.
- A closed stream's backlog was first delivered one batch per iteration. An old NBD write could then
  run after a write on the guest's next connection. The backlog and the close now share an iteration.
