# Fault harness for the real daemons

## Problem

The simulator replaces the reactor, TLS, etcd, RocksDB and the daemons' start-up. Faults of real
processes must be checked too, by something that sees only what guests and operators see.

## Checking a history

| Option | Result |
|---|---|
| Zones (Gibbons and Korach), O(n log n) | Not built: it needs unique values, and WRITE_ZEROES repeats one. |
| Just-in-time linearization (Lowe), per sector | Chosen. About 60 lines. 9,000 requests and a 32 MiB scan took 1 s on a busy machine. It agrees with exhaustive search on 1,500 random histories. |

A write without a reply would stay concurrent with everything after it, which is both slow and too
lenient. So each gets a deadline from the promises: its attachment's fence, or the first success on
a later connection. That turns fencing into part of the linearizability check.

A review found two gaps in the first version. A source that acknowledged a write after the
destination's first write passed if the fence was recorded later, so a rule for two owners now needs
no fence. And one failed command made every later error acceptable, so one volume now never moves.

## Rounds instead of one long history

Each round has new volumes and ends with convergence. That bounds memory, reports a violation within
a minute, resets the budget of two lost disks, and tests deletion. The cost is that no volume lives
longer than a round; only the stores age.

## Partitions

A namespace per host needs addresses other than `dev up`'s, and port rules cannot name the side that
connected. Instead each process runs under its own group id in one namespace. nftables marks a packet
with its sender and a connection with both ends, which gives one-way and partial partitions.

Disk errors are a lowered `RLIMIT_FSIZE`, which needs no root or device mapper. It fails writes only:
failed reads and syncs are left to the simulator.

## What it and the integration tests found

| Finding | How it showed |
|---|---|
| A read without a lease retried inside one loop iteration forever | A daemon at 100% CPU in each of the first rounds. The simulator found it at the same time. |
| Cancelling a new etcd call reset the whole connection | 7 of 109 integration tests. Our guess, too many pings, was wrong. |
| A revoked destination that was cut off from etcd kept reading through the owner | 2 of 37 rounds. |
| A repair that did not fit filled every host, and sent 856 MB for a 72 MiB volume | An integration test. |
| After the first fix for that, the blocked copy was never replaced and gave no reason | The same test. |

## Long runs

One hour on f52f26e: 110 rounds, 1,760,763 successful requests and no violation, under 317 kills, 57
kills of many processes, 121 pauses, 302 partitions, 77 wipes, 55 rollbacks, 67 disk errors and 147
drains. That commit predates the rule for two owners.

Thirteen minutes on dbb1f94, with that rule: 23 rounds, 494,119 successful requests and no violation.
