# The event log

## Problem

The log must say who moved or fenced a volume, and why. The placement service knows who sent a command,
but a switchover by a first write and a takeover by a restarted daemon have no command. The log must
also survive a change of leader, and add nothing to a migration's pause.

## Options

| Option | Why not |
|---|---|
| The leader derives events from changes of volume records | It misses changes while no instance leads, and a record does not say what triggered a switchover. |
| Hosts queue events, and the leader collects them with their reports | It needs acknowledgements and deduplication, and a host that crashes loses all since the last poll. |
| The event is part of the record's compare-and-swap | It is never lost, but changes the replication protocol's transactions for the sake of a log. |
| Each daemon writes its events to etcd, shortly afterwards | Kept. |

Hosts of a 0.1.0 cluster may write only to `volumes/` and `orders/`, and widening that needs etcd's
administrator. So the keys are under `orders/placement/events/`, and an upgrade needs no step.

A key is the time and the daemon's random id. Keys sort by time, a repeated put is harmless, and any
placement instance can delete the oldest.

Recording in the one function that dispatches commands covers every present and future command. My
first design recorded a command when it ended, which loses the sender exactly when the leader dies
during a forced attach. It is now recorded at the start and overwritten at the end. A command that ends
within 20 ms is still written only once.

## At capacity

100,000 events, one etcd member on tmpfs, a busy 32-core VM:

| | Whole log in one step | Bounded steps (kept) |
|---|---|---|
| One request for a volume without events | 10.9 ms | 1.9 ms, ten times |
| `remora events --volume` for it | 19 ms | 31 ms |
| `remora events` | 15 ms | 16 ms |
| Longest wait for the instance while it loads the log | 180 ms | 88 ms |
| Time until the log is loaded; other commands do not wait for it | 1.8 s | 1.9 s |

A migration can wait behind any step of the leader, and the status page repeats that search every 3 s,
so the slower command is the better trade. The remaining 88 ms occur once for each start of an instance.
They are probably the watch's sorting and copying of its snapshot.

The log adds 64 MiB to each instance. Listing all of it with `--json` takes 2.1 s.
