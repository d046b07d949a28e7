# One level-triggered planner, with steps sent by RPC

## Problem

Locality, repair and drains all change a volume's members. They must not undo each other, must
survive lost replies and a new leader, and must scale to 600 hosts and 28,800 volumes.

## How a step reaches the owner

| Option | Why not |
|---|---|
| Intent keys in etcd that hosts watch (the initial design) | Each step needs a write, a deletion and a rule for stale intents. A refusal has no way back. |
| The service swaps the record itself | Only the owner knows when a removal is safe, and it would have to handle a second writer. |
| An RPC that names the record's revision | Chosen. A stale step is refused, the error reaches the planner, and nothing is left to clean up. |

The service stores no progress. It derives each step from the record and the latest reports, and
after any reply it reads the record to learn what happened. So there is no recovery code, and
leadership only avoids duplicate work.

Hosts are polled instead of holding etcd leases: liveness then costs etcd nothing, and an etcd
outage does not make every host look dead. The replacement delay runs from the first failed poll,
not from the last answer, so that a leader that was itself paused does not find every host absent.

## One planner

The planner sorts the members by value and keeps the first three in distinct domains. Whatever is
missing is added and whatever is not kept is removed. "The VM moved again", "the migration was
aborted" and "the dead host came back" need no rules of their own. Every addition is one that the
next selection keeps, or a third copy that cannot be removed, so the steps end. A test checks this
for 3,000 seeded event sequences.

Running copies are never preempted, and one can take 40 minutes (500 GiB at 200 MiB/s). A priority
queue alone would therefore let drains delay a repair, so each purpose also has a higher limit than
the next. The limits are estimates, not measurements.

## Failures

- An internal attachment ended on a report that predated the last promotion. The dead member was
  still listed, and the rule against repeated attachments kept it listed for good. Now the report
  must agree with the record, and a possible removal is retried with a backoff.
- With two members paused under load, no spare was added for 3 s: the owner counts a silent member
  as accepting writes until its connection times out. The planner now also uses its own polls.
- The simulator found three more. A member added during an internal detach was never filled (seed 5).
  The first verification after a host's power loss used a dead connection (seed 20). An undetected
  rollback erased a detached volume's replica, which no report can list as unsettled, so the service
  now looks for replicas that a restarted host lacks (seed 2391).
- A copy that fills its target is removed, which makes the target eligible again, forever. Stores do
  not report a replica's size, so admission cannot predict this. The volume avoids that host for a
  period that doubles. A size per replica in the host report would be the real fix.

## Scale

An event runs only the volumes indexed under its host or id, 64 per event loop iteration. Hosts are
kept ordered by load, so a choice usually visits a few.

Simulated, on a busy machine, with 600 fake hosts whose copies finish at once and 28,800 attached
volumes. The CPU times and memory include the fake hosts and the simulated etcd and network.

| Operation | Result |
|---|---|
| Create all volumes | 2.2 s of CPU |
| A new leader loads and plans everything (detached) | 1.0 s of CPU |
| 10 s without changes | 14 etcd requests, all lease renewals |
| Drain 36 hosts and migrate their 1,728 guests | 26,403 etcd writes, 6.9 s of CPU, then no further step |
| List all hosts | 0.34 s of CPU; 0.12 s once the per-host index pointed at the records |
| Peak memory | 132 MiB |

Listing all hosts and loading the first snapshot each run in one event loop iteration, and delay a
concurrent `volume migrate` by that long.
