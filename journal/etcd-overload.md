# A restart of all hosts

## Problem

200 daemons with 48 empty attached volumes each did not come back after all were killed: no volume served
after 45 s, while etcd used 12 cores and half the machine was idle. The simulated fleet has no store boot,
so it never showed this. `bench/fleet_restart.py` of commit `ca4821d` reproduces it; [real-fleet.md](real-fleet.md) continues.

Each figure here is from one run on a 32-core machine that also ran builds, on a cluster that earlier runs
had left with surplus members. They show causes, and are no benchmark.

## Causes

| Cause | Change |
|---|---|
| The batching lay above the generation guard, and store boot bypassed it: 38,400 concurrent transactions. | It lies below the guard, and merges equal conditions. A store's 192 checks are two requests. |
| One timeout repeated all of a store's checks after 100 ms. | Only the failed checks repeat. Queues and watches back off with jitter. |
| A queue sent a batch every 5 ms, however many were in flight. | At most four, after 5, 20 and 80 ms. A call expires after 3 s in the queue. |
| The machine's OpenSSL configuration prefers P-384, whose key exchange is 17 times slower than P-256's. Handshakes had 59% of the CPU samples, timed out and were repeated. | remora prefers P-256. Handshakes then had 29%. |
| Members that were still connecting looked failed, so placement added spares and copies, and later deleted replicas. | A grace period of 60 s after a mass restart. |
| A booting store read the opened epoch from etcd before the seal arrived, and blamed etcd for the seal's older record. | Only ten such syncs in a row suggest a recovery. |

With the first and third change alone, and one reactor thread per daemon, all volumes served after 22 s.
With five I/O threads a daemon has 750 sockets instead of 500, and they served after 81 s, or 60 s with
P-256. The machine was then saturated, etcd got about one core, and one store waited 44 s for it. That
outlasted the first grace period, of 30 s, so those runs still replaced members.

With etcd and placement on four cores that no host used, all volumes served after 42 and 38 s. A daemon had
51 MiB, 37 threads and 750 sockets. In the last run the kill itself took 10 s, twice the replacement delay, so
placement added members for the survivors and later deleted the surplus. No run has shown zero deletions.

## Options not taken

- **Plain reads instead of failed transactions.** A transaction without writes does not enter the Raft log,
  and only a transaction can read many keys together with the generation.
- **A priority in `KeyValueStore`.** A volume has one swap in flight, so a host's swaps fit in one or two
  batches. A queue of their own is enough.
- **One batch in flight.** A lost request would stop the queue until its timeout.

## The step interval

Draining 12 of the 200 hosts takes about 5,300 steps, so one step per 10 ms meant 53 s. Without the interval
it took 8.4 s, with one reactor thread per daemon, and the slowest of 576 migrations took 124 ms. With five
I/O threads and a load average of 150, it took 25 s. The
interval of [step-pacing.md](step-pacing.md) is now off by default.

## Stale reads

etcd can answer a linearizable read with old data, which looks like a rollback. The guard now repeats such a
read with the deletion of a key that never exists. That takes it through the Raft log and changes nothing.
Doing so for every read would cost a sync each.
