# Commands during many drains

## Problem

During 36 simultaneous drains at 600 hosts, a preparation took 1.8 s at p99, and 4.3 s during 60 drains
at 1,000. The target is 100 ms. A quiet leader used 0.42 of a core, and `volume show` took 13 / 27 ms
(p50 / p99) as an RPC.

Each figure here is from an 8-core VM that ran etcd, the placement service, all simulated hosts and the
CLI. Their speed varied between VMs and over minutes, so only figures of one row compare.

## Cause

Every preparation above 500 ms began in the first 3 s. In that time the leader sent a step for every
volume with a spare on a draining host, with no bound. All three etcd members, the leader and the hosts'
thread were then busy at once. I had expected one queue to be at fault, and to give commands priority
in it. There are three, and etcd has no priorities, so the only remedy is not to fill them.

## Options

| Option | Outcome |
|---|---|
| A second etcd connection for commands | Not built. The swaps come from the hosts, and share Raft's log. |
| A fixed rate of steps | Not built. The right rate depends on etcd's disk. |
| **A bound on the steps in flight** | Chosen. It adapts to etcd, and bounds the queue ahead of a command. |

p99 of `volume prepare-migration` in ms, with the slots changed at run time between repetitions:

| Slots | Unbounded | 16 | 8 | 4 | 2 |
|---|---|---|---|---|---|
| 600 hosts | 1,955 | 138 | 136, 146 | 118, 87 | 94, 77 |

| Slots, and slots while a command runs | 8 and 8 | 8 and 1 | 4 and 1 | 2 and 2 |
|---|---|---|---|---|
| 1,000 hosts, after the changes below | 140 | 101, 108 | 116 | 105, 117 |

So 8 and 1 is as good as 2, and has four times the slots when no command runs. The price shows only when
copies are accelerated 2,000 times: the drain cycle at 1,000 hosts took 28 minutes with 8 slots and 20
with no bound. A slot expires after 250 ms, because a step to a silent host waits 10 s. Steps for stalled
writes and repairs need no slot.

## The leader's other work

| Cost | Change | Effect |
|---|---|---|
| Parsing and comparing unchanged reports | A poll names a digest of the owned volumes. | Quiet share of a core at 600 hosts: 0.42 → 0.24, measured together with the change to `volume show`. |
| A wakeup for each poll | Deadlines are rounded to a tick. | 0.24 with none, 0.16 with 5 ms, 0.15 with 20 ms. It is 10 ms. |
| `volume show` read the record twice, and each member's host record | The last read confirms the cached record. | 13 / 27 → 5 / 15 ms, together with the digest. |
| Sampling every drain each second, and visiting its volumes for each `status`: a quarter of the profile | One sample every 90 ms; `status` shows the samples of more than 8 drains. | `status` p50 during 36 drains: 70 → 50 ms, on different VMs. |
| `host drain --wait` polled five times a second, at 2 to 3 ms each | The interval grows to 2 s. | Not measured alone. |
| Batches of 64 volumes; tree lookups of volumes and hosts, 5% of the profile each | Batches of 16; hash tables. | Not measured alone. |

A digest of the whole report would match only on simulated hosts, because real replicas keep growing.

A command as a process adds about 30 ms on these VMs: `remora --version` takes 12 ms, and TLS the rest.
Without the machine's `openssl.cnf`, which prefers P-384, a `volume show` used 18 ms of processor time
instead of 30. No change to the placement service can bring that under 20 ms.

## The harness was part of the tail

- Its convergence check blocked the hosts' thread for 2.3 s at 1,000 hosts. The leader saw every host as
  down just as the next step began, and needed 2.5 s to take them back, at about 1 ms for each change.
- Each step of the model's fills blocked all hosts for about 15 ms.
- etcd compacted for 1.8 s of every 10 s. With a deployment's 5 minutes, the quiet p99 of `volume show`
  was 6 ms instead of 9 to 15.
- Repeating the drains on the same hosts showed no burst even without a bound, because spares do not
  return. That nearly led me to conclude that pacing gains nothing.

## A rate after all

With 8 slots, `volume show` still had a p99 of about 20 ms at 600 hosts. In a trace of the first 20 s of 36 drains,
the 31 slowest inspections all fell into the first 8 s, and each of their round trips was slow. The slots bound the
queue, but a closed loop still runs as fast as it can. Steps now also start at least 10 ms apart, which spreads
that burst over 40 s. Copies take minutes, so a real fleet loses little. An accelerated cycle needs more steps,
so the interval is a configuration key. Lowering it automatically under a lasting backlog was rejected,
because only the harness would need that. `volume show` also overlaps its last two round trips now.

At 1,000 hosts the leader's own thread was the next cause. It rechecked thousands of waiting copies without a pause,
built a tree of them for each sample and each `status`, and looked volumes up in a tree. A fruitless batch of checks
now pauses for 10 ms, and the trees are hash tables and a B-tree. In 10 s of `perf` samples, on different VMs,
busy periods of 8 ms or more fell from 1,995 ms to 173 ms. These changes were measured only together.

p99 of the `volume show` RPC in ms, three repetitions each. Each row is one VM, at different times:

| Hosts | Before | With the interval and the overlap | Also with the leader's changes |
|---|---|---|---|
| 600 | 18, 17, 18 | 14, 14, 13 | 22, 21, 21 |
| 1,000 | 46, 46, 45 | 24, 35, 46 | 23, 30, 32 |

This proves little, and the last cell at 600 hosts is worse than the first. The VMs' speed drifted by as much as the
effect: the p50 of `volume migrate` over TLS, which is mostly the client's handshake, was 29, 28 and 35 ms in that
row. On another VM, while it was 27 ms, the last build had a p99 of 11 ms, and 25 ms later in the same run.

A quiet inspection takes 3.4 ms, of which 2.4 ms are its linearizable etcd read. Without that read, `volume show`
could name a former owner, so it stays. Through the command socket the whole command takes 5 to 9 ms more than the
RPC, against about 30 ms more over TLS.

## Many drains

At 600 and 1,800 real hosts, all drains ended together or not at all ([K25](bugs/K25-concurrent-drains.md)). `ConcurrentDrainTest` reproduces that in the simulator:
12 of 60 hosts drain, with 1,200 volumes, copies that take no time and a round trip of 20 ms to etcd. Simulated seconds until the first, the sixth and the last host is empty:

| Pacer | 4 commands a second | 40 commands a second | One host with a round trip of 400 ms |
|---|---|---|---|
| Before | 13.4, 13.9, 14.0 | 13.3, 13.9, 13.9 | 2.5, 3.1, 5.4 |
| Only: four slots for each command | 2.6, 2.7, 2.8 | 11.2, 11.6, 11.7 | 2.5, 3.1, 5.4 |
| Only: the oldest drain first | 2.7, 8.2, 13.5 | 2.7, 8.2, 13.5 | 2.1, 3.4, 5.3 |
| **Both** | **1.2, 2.1, 2.7** | **2.3, 6.8, 10.9** | 2.1, 3.4, 5.3 |

**Wrong guess:** I had expected the slow host to throttle the others still. Only its own steps are late. The simulated etcd has a latency but no capacity,
so these runs do not show what the further steps cost a command. At 600 real hosts, [64 slots beside commands](real-fleet.md#drains-of-empty-volumes) gave a
preparation's p99 of 265 ms, and 8 gave 204 ms on other VMs.

Not built: a strict order of the drains, in which one whose steps keep failing could hold all of eight slots; and adding and removing a member in one swap,
which would save a third to a half of the steps, but changes the owner's protocol.
