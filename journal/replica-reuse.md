# A repair reuses a retained replica

## Problem

A host keeps a removed replica until three members have its data. If another member has died, and that host is the only target of the
repair, the replica occupies the space of its own replacement. The host either deleted it, so that its blocks had two copies
([L46](bugs/L46-removal-during-an-etcd-disk-stall.md)), or the repair waited for ever ([G62](bugs/G62-retained-replica-blocks-repair.md)).

## Decision

When a host creates a member in a store that retains a replica of the volume, it renames that replica. One log entry changes the id
and leaves the previous id's deletion marker. The planner counts the retained bytes as copied.

| Volume in a 256 MiB store | Before | Now |
|---|---|---|
| 125 MiB, idle | No repair | Repaired with 0 bytes copied |
| 144 MiB, half of it written since the removal | Deleted, then copied whole | At most 73 MiB copied |

## Options

| Option | Assessment |
|---|---|
| List the same id again, with the tombstone as a lock | Each deletion needs another etcd write, and the owner's swap a second condition. Ids would return, so a recovery must rank a backup's tombstone against the record. Not built. |
| Free each chunk that the new member has received | Needs removal of coverage by chunk, and copies everything again. Not built. |
| Rename | The race with the deletion is within one thread. To etcd, the owner and a recovery, one replica was deleted and another filled quickly. |

An earlier analysis rejected the rename for three reasons.

- *The coverage is unconfirmed.* It has only committed sequences, like that of any member that returns.
- *The record may have dropped the end that shows lost writes.* The tombstone keeps it. After a metadata recovery neither proves
  anything, so a replica of an earlier generation is not reused, and `status` names it if it blocks a repair.
- *The new member is often a spare.* The first plan kept spares off such stores, which fails if the planner's report is outdated.
  Instead the rename clears the promotion, and a spare may hold the copy: it is trimmed only once three full members cover it.

## The rules in one file

Four files decided whether a copy could be destroyed, three with their own probe loop. The decisions are now the predicates of
`copy_destruction.h`. The rule that accepted two copies is gone. The check before a format asked members one after another, for
2 s each; it now asks them at once.

## Failures

One run under load copied 312 MiB instead of 161. The replica had become a spare milliseconds after a full member's death, and the owner's cached
report of that member trimmed it. A trim now needs reports that were requested after the spare's listing.

The rename first awaited its durability with a flush of the replica. In one of 1,000 simulator seeds, the checker took that flush for a promise
of an old tail, which the first heartbeat then dropped. It now awaits the log, as a deletion does.
