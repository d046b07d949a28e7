# Resuming a recovery

## Problem

Guests wait from a recovery's seal until it opens the next generation. A command that was killed in between, or lost a host or etcd, left
them waiting for an operator (N7). The review took that for a limit: a seal cannot be undone, and no daemon has the operator's declarations or backup.

## Options

| Option | Verdict |
|---|---|
| A seal that expires | Rejected. A paused command could later write records from inventories that are no longer final. |
| A detached child process | Rejected. It survives the signal, but not its machine. |
| The placement service repeats the run | Chosen. The freeze stores `--lost` and `--skip-unrecoverable`, and a key under a lease of 15 s. |
| The same, with the backup copied into etcd before the seal | Rejected. It doubles the writes of every recovery, for volumes without data and for drains. |

A repetition needs no backup to be safe, since [a volume's own members prove its record](proof-by-members.md). It accepts no unproven
volume, because an acceptance gives up writes and a restored snapshot could replay it. The lease decides only when to start: each run's
freeze fails the transactions of the previous one, so a wrong expiry costs time.

The command used to fail if a host that stopped during the seal left any volume unproven, which kept all other guests waiting too. It now
continues without up to two such hosts. With more, its own machine is the likelier cause, and finishing would mark every volume unproven.
It also waits for etcd without a limit, since giving up helped nobody.

## What remains

Guests wait while no placement service runs, or while three hosts beyond `--lost` are down. Only an operator can say which of those to do without.
