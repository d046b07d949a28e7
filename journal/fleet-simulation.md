# Simulating a fleet around the real control plane

A [virtual clock](patch-cycles.md) has since replaced this design.

## Problem

The placement service and etcd must carry 600 to 1,000 hosts with 28.8 TiB each, through patch cycles
that last days. No machine holds that data, and no test can take days. All timings below are from a
32-core VM with a load average of 30 to 120.

## How the hours pass

| Option | Outcome |
|---|---|
| Virtual time in the simulator | Rejected without building it. It needs the simulated etcd, and the orchestrator's CLI cannot drive it. A leader also spends 0.25 s of processor time on each second of polls, so a virtual day would take hours. |
| Real `Node`s on a store without data | Rejected without building it. 28,800 idle owners send 57,600 syncs a second, and a fill cannot be shortened. |
| **Real time, accelerated copies** | Chosen. Everything that the control plane does is real. Its delays are multiplied by the acceleration, so hours are upper bounds, and bytes are nearly independent of it. |

The simulated hosts use the owner's `RecordWriter` and transitions, and run on any `io`. They replaced
the placement tests' fake hosts, which had their own record logic; all 136 tests passed unchanged.

## What the first runs found

| Observation at 600 hosts | Cause | Change, and its effect |
|---|---|---|
| A new leader saw 319 hosts as down, added 11,000 spares, and lost its lease 7 s later. Its memory rose from 135 to 326 MiB. | 600 TLS handshakes on one thread outlasted the 1 s timeout of the first polls. An owner that was up with two members "down" counts as stalled. | A standby keeps its caches and connections. Failover went from 4.0 s with that collapse to 3.2 to 3.8 s without it, and memory stayed under 185 MiB. |
| After the hosts' thread stalled for some seconds, a running leader added 13,800 spares and had 49 hosts up. | The same rule, while polls failed and recovered in arbitrary order. | Planning pauses while 16 or more hosts are silent and that number changes. In the unit tests with 200 hosts, 308 record changes became 0 for a cold start, and 594 became fewer than 20 for a 4 s partition. |
| One etcd member used 451 MiB and most of the processor time. | Every client began with the first endpoint. | Clients start at a random one. The members now use 380 to 490 MiB each, so this evened the load and saved no memory on the busiest. |
| Report comparison was 30% of the leader's profile. | Both the old and the new report of each volume were serialized, and the old one was out of the cache. | The old encoding is kept. The leader's quiet share of a core did not change measurably on this machine (0.25 to 0.29 before and after). |
| A volume never got a local copy. | Its spare was on the guest's host, on a store above 80%. | The planner lets such a spare make way. |
| An internally attached volume lost its admission. | Its step lost a race with the owner's swap, and the backoff dropped the turn. | The turn is kept through the retry. |

My first fix for the cold start made planning wait until first reports stopped arriving. The second
row showed that this was one case of a general problem, and the pause replaced it. With a threshold of
32 hosts the partition test still made 26 changes.

Not changed: snapshots are read in pages of 1,000 keys, and a transaction has at most 102 operations,
below etcd's 128. Slicing the first snapshot's decoding was planned, and became pointless: a standby
does it before it serves, and a repeated snapshot now skips the revisions that it knows.

## Wrong invariants

- "No removal leaves fewer than three domains" first counted a dead host's copy, then a copy on a
  host that had returned or died milliseconds earlier. It now ignores volumes whose hosts changed
  within 3 s.
- "A host has at most one live member" failed once in three drain batches. A destination chooses its
  store from the record that it read, and a spare was added on another of its stores before the
  preparation's swap. Owners and the planner count hosts, so the check does too.
- "Every volume has a local copy" failed after a domain loss in a fleet that was then 77% full. In 5 of
  30 repetitions one volume had none. Its host's stores were 71 to 80% full, so none was at the admission
  limit, but the copy of 281 to 463 GiB would have taken each past it. The relaxed check is right.
- Another of those runs left a volume in two domains, and there the check was right. Its repair had gone
  to the guest's host, in a used domain, and the copy to a third domain was held to 80%. Such a copy now
  has the repair's 90%.

## The harness as the bottleneck

- Booting 600 hosts at once timed out their 1,800 handshakes with etcd. They now boot in turn.
- Building every report anew took 60% of the hosts' thread, nearly all in cache misses, and held a
  plan cycle to 100 to 200 migrations a second. Reports are now cached until something changes.
- Even so, on 8 cores that thread was 97% busy with 900 fills in steps of 10 ms, in real time. The
  step now grows by 50 µs for each fill. On 32 cores the thread was then 50 to 64% busy.
- Lost hosts first returned after their repair, and refilling them at 200 MiB/s took 40 to 100
  modelled hours before the step reported. They now stay lost.
- The acceleration also shortens the replacement delay, to 1.2 s at 500. Twice a restarted host took
  longer to be seen, and the planner dropped its copy although that left two domains: it protected the
  domains only against the removal of live copies. A dead but intact copy now stays while a copy in
  another domain is running or waiting. With no eligible host there is neither, so it is removed. Three
  planner scenarios fail without the rule; the cycle was not repeated.
- Granting etcd access to 600 hosts takes about 25 s on three members.

## The leader during many drains

On an 8-core VM with 36 drains at 600 hosts, a preparation took 148 ms at p50 and 1,636 ms at p99, and
`status` took 1,413 ms at p99 with 1,000 hosts. The leader was 83% busy. I expected that less work on its
thread would remove the tail of the preparations. It did not.

The four changes were measured only together. These shares of a core are from one `perf` profile of the
leader's thread before them (59% busy) and one after (30% busy), at different moments of the drains
and on a machine whose load varied.

| Cost | Change | Before | After |
|---|---|---|---|
| Parsing reports, mostly in `malloc` | Every poll parses into one reused message. | 10% | 2.3% |
| `status` building each draining volume's layout | It takes the bytes from the last sample. | 8% | 1.5% |
| A host's load, computed in each comparison of two members | `HostTable` stores it. | 3% | 0.5% |
| A batch checking the whole queue of waiting copies | It stops after 512 checks. This bounds a slice and saves no work. | 2.7% | 2% |

Caching a drain's whole status would save the last 1.5%, but makes completion and wait reasons stale.
Comparing each volume's report as unparsed bytes was rejected: a busy volume's read counts change in
every report, so mostly simulated hosts would gain.

Latency of the CLI in ms as p50 / p99, before → after. Run 1 was sequential and profiled; in the
others both versions ran at once. The load average was 12 to 63.

| Run | Leader busy | `status` | `volume show` | Prepare |
|---|---|---|---|---|
| 600 hosts, 1 | Not recorded → 31% | 151 / 244 → 65 / 172 | 60 / 178 → 41 / 347 | 55 / 644 → 44 / 1,607 |
| 600 hosts, 2 | 34 → 26% | 85 / 166 → 48 / 90 | 32 / 79 → 31 / 72 | 33 / 708 → 32 / 438 |
| 600 hosts, 3 | 44 → 33% | 155 / 328 → 75 / 137 | 84 / 405 → 83 / 622 | 72 / 317 → 73 / 715 |
| 1,000 hosts | 64 → 48% | 231 / 846 → 116 / 233 | 53 / 160 → 41 / 102 | 47 / 766 → 40 / 893 |

The leader does a quarter less work and `status` takes half the time. The other two tails did not
improve, and the preparations' p99 was higher in three of the four runs. In run 2 and at 1,000 hosts,
every preparation above 120 ms began in the first 3 s. At 600 hosts the leader logs about 4,000 lines
of steps in that time, as the drains replace their spares. A preparation's swap presumably queues
behind those, in etcd or on the simulated hosts' one thread; I did not separate the two. Pacing the
steps should help, but needs priorities, because the same queue adds the spares that resume stalled
writes. [step-pacing.md](step-pacing.md) continues this.

## Whole cycles at 1,000 hosts

All three finished with version 0.2.0 too; the earlier attempts had only been stopped too soon.

| Method | Last host patched, and copying ends | Copied | Real time | Prepare p99, saturated |
|---|---|---|---|---|
| `drain` | 659 h, 817 h | 37,123 TiB | 25 min | 2,533 ms |
| `maintenance` | 107 h, 130 h | 10,577 TiB | 16 min | 621 ms |
| `plan` | 36 h, 36 h | 211 TiB | 22 min | 780 ms |

## Separate machines

A guest's socket is local, so a checked VM cannot simply reconnect to another machine. Forwarding the
socket over TCP would have measured the forwarder. Each VM instead suspends its expected content to
the end of its own volume, and the destination resumes it. That checks every read across the move, but
measures no pause.

## A cycle that never converged

Once, after a maintenance cycle of the integration test's fleet, the convergence check kept failing while the
leader showed every volume complete. Its message was lost, and 86 further cycles did not repeat it. I suspected
a missed etcd watch event, or a member that stayed incomplete in the model. Both guesses were wrong.

The watch passed a stress test against three members of etcd 3.4.23. It had 66 watches that were reopened at
random, 1.6 million transactions, 7,763 compactions, half of them at a transaction's own revision, and 567 kills
or pauses of a member. After each of 2,228 rounds, every watch agreed with a new snapshot. Reading the code did
find another bug: a read whose reply arrived after the key's deletion restored the key in `RecordCache` for good.

One of about 640 further runs stalled, and was inspected alive. A host's four stores were 30, 50, 31 and **110%**
full. For a migration, the leader only checked that some store of the destination admits the copy. The destination
then chose the store with the most free space, which ignores unfinished copies, so VMs that arrived together all
took the same one. The balancer moves no local copy. Real daemons chose in the same way.

The leader now names the store, and reserves the bytes while the preparation runs. Counting unfinished copies on
the destination was rejected: it does not know their sizes, and it would be a second admission rule.

A stall is too rare to show the effect, so I sampled the fullest store of each run every 3 s:

| Store chosen by | Runs | Median of the peaks | Runs above 80% | Highest peak |
|---|---|---|---|---|
| The destination | 170 | 82% | 115 | 104% |
| The leader | 287 | 77 to 78% | 9 | 92% |

I did not trace those nine. A reservation ends when its member becomes full, up to 0.5 s before the host's next
report. At this test's acceleration that can hide a quarter of a store, and without acceleration 100 MiB.
