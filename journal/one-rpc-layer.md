# One RPC layer for peers, control and the CLI

## Problem

The starting design had two transports: fixed binary headers over TCP for replicated writes, and gRPC
for control messages and the CLI. That means two implementations of TLS, roles, timeouts and
reconnection, and a control path that the deterministic simulator cannot run, because gRPC has its
own threads, clocks and sockets. Handover is control traffic, and is what most needs simulation.

## Options

| Option | For | Against |
|---|---|---|
| gRPC for everything | No code of ours | Not simulatable. Calls cross threads, and a wake-up costs 35 to 45 µs on the test machine, against a budget of 30 µs of CPU per write. Not built. |
| Binary frames for data, gRPC for control | Standard tools for the control API | Two stacks. A CLI linked to shared gRPC took 44 to 53 ms to finish its first TLS call (20 to 25 ms if static); an unprepared migration has 50 ms, CLI included. Not built. |
| One frame format over `Stream`, with binary or protobuf bodies | One stack, which the simulator runs unchanged | About 1,000 lines to maintain; no generated clients for other languages. Chosen. |

gRPC remains only as etcd's client.

## Measurements

A 48-byte body and 4 KiB of data, with a 16-byte reply. Both ends share one reactor thread, so each
figure is the sum of caller and server. Three runs on a busy 32-core VM, while one other call stayed
pending throughout.

| Stream | Depth | µs per call | `operator new` calls after warm-up |
|---|---|---|---|
| In-process pair | 1 | 0.44 to 0.64 | 0 in 2,000,000 |
| In-process pair | 64 | 0.34 to 0.49 | 0 in 2,000,000 |
| In-process pair, a timeout on each call | 64 | 0.40 to 0.51 | 0 in 2,000,000 |
| TLS on loopback | 1 | 18.7 to 19.2 | 0 in 50,000 |
| TLS on loopback | 64 | 4.0 to 5.9 | 0 in 500,000 |

At 0.5 µs, the local replica needs no code path of its own: it is a member like the others.

The first run counted one allocation per call. The cause was the benchmark's own lambda, whose `[&]`
captured more than `Callback`'s 48 inline bytes. Nothing warns about this, so data path lambdas should
list their captures.

## Decisions in the implementation

- **Pending calls are a hash map by request id.** A ring indexed by id is faster, but grows without
  bound behind one call that stays pending for minutes. The map is iterated only when a connection
  ends, and its ids are sorted first: even the order in which callbacks are destroyed is visible,
  since they may own responders.
- **Keepalives count silent intervals instead of comparing times.** After SIGSTOP, "no input for
  5 s" is true of every connection of the paused host, although the replies are in its socket buffers.
  A counter advances by one, however long the pause.
- **Silence is counted even when every call has timed out.** Otherwise a caller whose timeouts are
  below 5 s would never replace a dead connection.
- **The checksum omits block data**, which has per-block checksums that the receiver stores anyway.
- **Backpressure looks only at unsent replies.** A limit on unanswered requests would stop the server
  from reading keepalives, and a slow disk would then look like a dead host.
- **Handler errors are a different frame kind from RPC errors.** Only the latter get the method and
  peer as a prefix, so an error that passes from a host through the placement service to the CLI
  arrives as one sentence.
