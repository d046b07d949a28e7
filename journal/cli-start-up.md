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

## Result

Static linking saves 21 ms, and a call takes 28 to 33 ms. Unprepared migrations of an idle volume
between two hosts took p50 36 ms and at most 87 ms, including the CLI (200 runs, load average 40). So
the 50 ms bound does not hold on a saturated machine; it has not been measured on an idle one.

Not built: a Unix socket from the CLI to its own host's daemon, which would keep a connection to the
placement service open. It would remove OpenSSL from the command, leaving about the time of `--version`
plus one RPC, but hosts would have to forward requests with a hypervisor's role. A prepared migration
that switches over on the first write has no CLI in its pause at all.
