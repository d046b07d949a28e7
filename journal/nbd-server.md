# The NBD server and writes of closed connections

## Problem

QEMU resends unanswered writes after it reconnects, and Linux resends them on another open socket. If
the original is still in flight, it can take effect after the resent copy was acknowledged and then
overwritten, which loses an acknowledged write.

## Options

| Option | Result |
|---|---|
| Cancel the old connection's writes | Impossible once they are sequenced and sent to members. |
| Delay only a new connection's first request | Misses a resend on an existing connection. |
| Delay only overlapping requests | Needs a range index on the data path, for a rare event. |
| Delay every connection while a closed one has mutations in flight | One counter, and a delay of one commit. Chosen. |

The counter is not enough by itself. The old socket may hold writes that the server has not read, and
the reactor read 256 KiB per iteration, so they could trickle in after the new connection's first
write. A stream now delivers its whole backlog and its close in the iteration that reports the hangup.
Check: stop the server, fill a socket with 7 MB of old writes, close it, queue a handshake and a new
write on a second socket, and resume. The new write survived in 100 of 100 runs.

## A wrong guess: the end of input is not the end of the connection

libnbd's `nbd_shutdown` sends `DISC`, shuts down its sending side, and waits for the outstanding
replies. Treating that as a close acknowledged 795 of 2,000 pipelined writes. The unit tests could not
show this, because simulated streams have no half-close. The session now pauses input at `DISC`, and a
Unix stream watches `EPOLLHUP` but not `EPOLLRDHUP`: 2,000 of 2,000 in three runs.

## Other decisions

- **A former owner answers `EPERM`.** `ESHUTDOWN` obliges the client to disconnect, and `ENOSPC` makes
  QEMU pause the VM. With `reconnect-delay=20`, qemu-io reported the error and exited in 13 ms.
- **`NO_HOLE` writes no zeros.** They would cost three copies of log space and reserve nothing for the
  overwrite, which is appended elsewhere.
- **Limits are per connection.** With one budget per export, a client that stalls in the middle of a
  32 MiB write would block the others.

## Measurements

fio's nbd engine on one connection, against a device in memory, alternating with nbdkit's memory
plugin. Range of three 2 s runs on a busy 32-core VM. The reactor polls and nbdkit blocks, which is
the likely cause of the difference at depth 1.

| Load | remora | nbdkit |
|---|---|---|
| 4 KiB writes, depth 1: p50; p99 | 21 to 29 µs; 55 to 70 µs | 96 to 100 µs; 177 to 211 µs |
| 4 KiB reads, depth 1: p50; p99 | 29 to 30 µs; 63 to 75 µs | 85 to 95 µs; 158 to 187 µs |
| 4 KiB writes/s, depth 64 | 112,000 to 158,000 | 69,000 to 79,000 |
| 4 KiB reads/s, depth 64 | 113,000 to 142,000 | 62,000 to 72,000 |
| 1 MiB writes, depth 8, MiB/s | 3,500 to 4,100 | 2,400 to 2,600 |
| 1 MiB reads, depth 8, MiB/s | 3,350 to 3,420 | 3,140 to 3,210 |

Seconds in which no connection opened or closed had no `operator new` call.
