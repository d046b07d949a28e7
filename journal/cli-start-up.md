# CLI start-up time

## Problem

A hypervisor that switches over with `volume migrate` pauses the VM first, so the whole process, from
`exec` to exit, is inside a pause that may last 50 ms. The same binary contains the daemons, and with
them gRPC and RocksDB.

## Method

Wall time from `posix_spawn` to `waitpid`, with the variants run in turn, 200 times each. The machine
was a busy 32-core VM (load average 20 to 42), so only differences within one table mean much.
`--version` measures loading and static constructors. "Call" is `volume migrate` to the current owner:
the whole path through TLS and the placement service, without a handover. `true` took 1.5 ms.

## Options

| Variant, in ms | `--version` p50 | Call p50 | Call p99 | Kept |
|---|---|---|---|---|
| Every library shared (74 lines of `ldd`) | 32.9 | 54.1 | 87.6 | |
| Abseil, protobuf and gRPC static | 16.4 | 38.5 | 65.3 | |
| RocksDB static too (14 lines of `ldd`) | 10.8 | 32.8 | 52.9 | Yes |

Each of the following changes only that last variant:

| Variant, in ms | `--version` p50 | Call p50 | Call p99 | Why not kept |
|---|---|---|---|---|
| `--gc-sections`, `--as-needed`, packed relocations | 10.9 | 33.1 | 52.8 | No gain. |
| Not position-independent | 11.4 | 33.6 | 56.6 | No gain, and no ASLR. |
| `_Exit` instead of exit handlers | 11.6 | 33.1 | 54.2 | No gain here; 0.4 ms on a quieter machine. It disables LeakSanitizer. |
| spdlog compiled in | 10.2 | 32.2 | 48.7 | 0.6 ms. Debian ships no static spdlog, so it needs spdlog's internal headers. |
| OpenSSL static | 9.8 | 31.3 | 46.5 | 1.5 ms, for losing the distribution's security updates. |
| `OPENSSL_CONF=/dev/null` | | 26.2 | 39.5 | See below. |

A separate run compared a client-only binary (3 MB of code instead of 19 MB): 30.3 ms against 32.4 ms
per call. Two binaries are not worth 2 ms. One malloc arena, a padded heap and huge pages for malloc
each changed the median by less than 0.1 ms.

I expected the size of the binary and the exit handlers to matter most. They do not: once the libraries
are static, more than half of a call is OpenSSL. One trace of a 31 ms call, before RocksDB was linked:

| Phase | ms |
|---|---|
| Loading and static constructors | 6.0 |
| Parsing arguments and `client.toml` | 0.5 |
| Initializing OpenSSL and loading the certificates | 3.5 |
| Starting the handshake thread, up to `connect` | 3.2 |
| TLS handshake | 10.2 |
| The server's check of the client certificate, and the RPC with one etcd read | 3.1 |
| Output and exit | 4.2 |

The test machine's `openssl.cnf` prefers P-384 for the key exchange, which is probably most of the
6.6 ms that the run without it saves. remora keeps following the system's configuration, because that
is the operator's cryptographic policy.

## Result of static linking

Static linking saves 21 ms, and a call takes 28 to 33 ms. Unprepared migrations of an idle volume
between two hosts took p50 36 ms and at most 87 ms, including the CLI (200 runs, load average 40). So
the 50 ms bound does not hold on a saturated machine; it has not been measured on an idle one.

## The command socket

With the libraries static, an unprepared migration still took p50 35 ms and at most 51 ms on an idle
machine, and more than half of the command was OpenSSL. The options for taking TLS out of it:

| Option | Why or why not |
|---|---|
| The host's daemon forwards commands with its own certificate | Every host certificate would gain the hypervisor role, and an older placement service would refuse it. |
| A socket on the placement service | Helps only on that machine. |
| The daemon copies bytes to a pool of open TLS connections | 48 commands at once would need 48 connections from each of 600 hosts. |
| The daemon forwards frames over one connection, with a client's certificate | Kept. It knows no method and checks no role, so the placement service stays the only authority, and its event log still names the host. |

Two things were not obvious. A relay that changes its endpoint on `UNAVAILABLE` leaves the leader
whenever one volume's host is down, so it asks each instance once a second instead. And a command that
writes its request to a paused daemon's socket, times out and succeeds over TLS would run again when
that daemon resumes. So the CLI first exchanges a keepalive with the relay.

## The process's own start

`volume show` with a missing cluster directory, 300 runs of each variant in turn, at load average 24.
Page faults do not depend on the load, and explain the times. Each row includes those above it.

| Variant | Page faults | p50, ms | Kept |
|---|---|---|---|
| Before | 720 | 9.5 | |
| `--gc-sections`, packed relocations, initializers contiguous | 594 | 8.7 | Yes |
| zlib static; gRPC's and RocksDB's initializers deferred | 474 | 7.3 | Yes |
| OpenSSL not loaded (stubs) | 337 | 5.3 | No |
| For comparison: an empty program that links spdlog; `true` | 127; 49 | 2.7; 1.2 | |

Release 0.1.0, which had fewer commands, took 676 faults and 8.8 ms. Defining only the `volume`
commands made no measurable difference at the time; it keeps new commands out of the pause.
I expected these changes to halve the time. They gained a quarter. My first comparison was also wrong:
a file fresh from the linker starts about 0.7 ms slower than a copy of it, so all variants must be copies.

Loading OpenSSL on demand would gain 2 ms more, but the ELF loader cannot do it. It needs generated
trampolines for 190 functions, or a second binary, which seemed too much for 4% of the limit. See
[Delay loading](#delay-loading).

## Result

`remora-bench migrate --mode unprepared` on tmpfs, at load average 31 to 42, so only the ratios mean much:

| Pause, ms | 0.1.0, p50 and maximum | With the socket |
|---|---|---|
| One VM, 40 migrations | 53; 79 | 23; 36 |
| 48 VMs at once, 6 times | 287; 795 | 102; 230 |

48 unprepared migrations at once miss the 50 ms limit on this machine. A profile of one such burst has
about 330 ms of CPU time in the commands (before the changes to their start), 200 ms in etcd, 80 ms in
the hosts and 45 ms in their TLS handshakes. The first migration between two hosts takes 10 to 20 ms
longer than later ones, because they connect inside the pause. This machine's preference for P-384 is
about half of that. Preparing a migration takes etcd and the handshakes out of the pause, and switching
over on the first write also the command.

## Static libstdc++

A profile of `volume migrate` had 7.5% of its time under `main`; the rest was loading and exiting. With
a missing cluster directory, on 14 cores of a busy machine, two runs each:

| Variant | Page faults | p50 alone, ms | Slowest of 48 at once, ms | Kept |
|---|---|---|---|---|
| Before | 487 | 8.8; 8.8 | 45; 47 | |
| libstdc++, spdlog, fmt, liburing and IPSec_MB static | 404 | 5.9; 6.1 | 35; 34 | The first three |
| OpenSSL static too | 367 | 4.6; 4.4 | 32; 31 | No: security updates |
| An empty program | 51 | 1.2; 1.5 | 15; 16 | |

The earlier trial of spdlog alone gained little because the shared libstdc++ stayed. A small `remora`
that runs `volume migrate` itself and executes a second program for the rest would come closer to the
empty program. I did not build it: a copy of `remora` alone would no longer work.

## Delay loading

With 48 commands at once, their CPU time matters more than one command's latency. Of 448 page faults,
140 were in OpenSSL's libraries, which a command on the command socket never calls.

| Option | Why or why not |
|---|---|
| Leave the symbols undefined, and `dlopen` before the first call | gRPC takes the address of two OpenSSL functions, which the loader resolves at the start. The linker would no longer report missing symbols. |
| A trampoline for each function, which loads its library at the first call | Built for x86-64 in 3ee9ab4. One assembler macro and `nm` generate them. The libraries stay shared, so they receive security updates. |

`volume show` with a missing cluster directory, on a busy machine, two alternating runs of 100:

| Variant | Page faults | Mean elapsed time, ms |
|---|---|---|
| Before | 448 | 8.6; 8.9 |
| OpenSSL, liburing, IPSec_MB and ISA-L delayed | 284 | 6.2; 5.9 |

The test then showed that a real command loads ISA-L anyway, for the checksum of its frames. So that
library, with its 10 faults, is linked normally. The cost is that `ldd` and `dpkg-shlibdeps` do not see the
others, so the package must name them itself. [migration-pause.md](migration-pause.md#changes) has the gain
for 48 migrations. Of the remaining faults, 160 are in the executable itself.

It was removed again. The 2.7 ms did not bring the unprepared pause under 50 ms, and a switchover by the
guest has no command in its pause. That did not justify a hand-written loader in assembly, which could
also load a library long after the daemon's start, when its package has been upgraded.

## A program for the daemons

One binary needed a linker script that deferred gRPC's and RocksDB's initializers, and a `dlopen` module
for HTTP, which brought a second libstdc++ into the daemons. The daemons are now `remorad`.
`volume migrate` with a missing cluster directory; page faults by `perf stat -r 20`, instructions by callgrind:

| Variant | Page faults | Instructions |
|---|---|---|
| 0203682 | 432 | 8.9 M |
| One binary, with this release's additions, libblkid among them | 454 | 10.0 M |
| Two programs, no linker script | 542 | |
| The same, after moving `check_host_is_stopped()` to `config` | 403 | 8.7 M |
| With the messages and commands added since | 409 | 9.0 M |
| etcd's messages generated as lite, without descriptors | 396 | 7.8 M |

The first split was slower: `dev wipe` called one function in the data directory's file, which linked
RocksDB and libblkid into the CLI again. A test now checks that. I expected to need a third program for
the commands that use gRPC (`dev`, `cluster`, `metadata`), but its initializers cost less than the split saves.
Of the 8.7 M instructions, half were the dynamic loader's, and 37% registered protobuf's descriptors.

The units still run `remora node`. A unit that named `remorad` would start the new version after a crash
while an upgrade from 0.3.0 is only staged, because no diversion covers a file that the old package lacks.
