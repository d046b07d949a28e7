# Patch cycles on a virtual clock

## Problem

The [accelerated simulation](fleet-simulation.md) needed 514 h for a cycle of drains whose bytes need 56 h, and
could not tell the product's delays from its own. Its test also failed one run in three under load.

## One orchestrator, one simulator

| Option | Outcome |
|---|---|
| Package the Python script, and model it again for the simulator | Rejected: two implementations, and the figures would describe the wrong one. |
| Real `Node`s in `remora-sim` | Rejected: it would have to simulate each 128 KiB slice of 22 PiB. |
| **An orchestrator that uses only `io/`** | Chosen. `remora host patch` runs it on a reactor, and `remora-fleet` on the placement tests' `FakeCluster`. |

The harness with real etcd went, with its latency steps. Commit `ca4821d` has it, and its figures in docs/scale.md.

Virtual time is not free: 150 h at 600 hosts are 650 million polls. `--timer-scale` lengthens the product's timers,
while network and etcd latencies stay true. A plan cycle took 9.28 h at a scale of 30, and 9.40 h at 50. From 100 to
200 the run became no faster: the cost is then per copy, mostly cache misses. Offering each etcd change to
all 1,800 watches took 18%, until they were indexed by prefix.

## Two faults

Twelve seeds of `--hosts 20 --domains 5 --volumes-per-host 16 --timer-scale 200 --copy-rate 10000 plan drain`:

| | Without the fixes | With them |
|---|---|---|
| "The migration is an abort, or to the owner's host" | 3 runs | 0 |
| Fullest store in the other runs | 88.2 to 92.6% | 79.98% |

- A destination answers a migration before it updates the record. The next batch's plan then found a returned VM
  on its former host, and moved it to where it already was. A plan now waits for prepared switchovers.
- A reservation ended when its member became full, before the host had reported the last bytes. It now lasts
  until the next report. This was the guess for the nine runs above 80%.

## Why drains are slow

I expected the virtual clock alone to bring drains near their bound. At 60 hosts they still took 226 h, for a
bound of 71 h. Hours of the first batch, whose bound is 3.6:

| Change | Hosts | Before | After |
|---|---|---|---|
| A copy no longer counts against its draining source, which had held each drain to eight copies | 60 | 10.6 | 6.5 |
| Three copies per target instead of two, and 192 per domain instead of 96 | 600 | 6.5 | 6.4 |
| | 1,000 | 7.5 | 6.9 |
| Only in the model: the owner's copy is a source too | 600 | 6.4 | 5.0 |

The targets were not the limit, as I had guessed for the second row. A VM moves to one of its copies, so one far
source remains, and those sources are unevenly loaded. The last row shortens the whole cycle from 152 to 137 h. It is
not in the product, because its effect on guests' reads was not measured.

Not measured by themselves: the largest copies start first, and a plan spreads the moves that need a copy. With 600
hosts each free slot replanned all 5,000 waiting volumes, and the simulation hardly advanced. `TargetSpace` now skips them.

From the fifth batch on, each takes 11 to 13 h. The bound assumes that every host receives at its full rate, but
a store stops at 80%, which an empty host reaches in 70 h. If cycles of `T` hours repeat, the mean usage is at most
0.8 (1 - 35 / `T`). For 57%, `T` is then at least 122 h, or 1.7 times the bound. The target needs emptier hosts.

## Copy limits

| Question | Decision |
|---|---|
| Where to limit | On the stores. Admission alone would let running copies continue for hours. |
| What a pause means for repairs | They continue. A rate does bound them, because it describes a link, so it has a minimum. |
| How to divide a domain's rate | Among the hosts that are receiving. Equal shares would give a single copy 1/40 of it. |

The first test on real daemons failed: a paused copy did not continue when its volume lost a member, because its slices
waited under their old purpose. The detection of stuck members also has to ignore paused ones, or it replaces them.

## The control plane's hosts

A flag on each host was rejected: the default must be safe, so endpoints are matched to hosts by IP address. Counting
only grants was rejected too, since an etcd member can be dead on a host that is up. The leader therefore probes each
member and instance before a grant, and counts inside the swap that orders grants.
