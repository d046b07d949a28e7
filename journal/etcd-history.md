# Bounding etcd's size

## Problem

A volume's record lists its snapshots, at about 120 bytes each with the longest names. Every change writes the whole record, and etcd compacts
only by age. So 30 MiB of records left 2 GiB of history within four minutes ([G121](bugs/G121-G148-snapshot-commands.md)), and etcd then refuses every change.
Migrations, member changes, restarts and recoveries rewrite the same records.

## Options

Only the chosen ones were built. The figures of the others are computed.

| Option | Result |
|---|---|
| A key for each snapshot | A constant cost for each command. But hosts of 0.5.0 read the list from the record and drop the cuts that it omits, so it needs a cluster-wide switch and a migration. Every read of a record, each member's copy and the recovery would need a consistent view of many keys. Rejected. |
| A larger quota alone | Bounds nothing, and changes no etcd that is already deployed. |
| A rate alone | Ten minutes of history in 1.2 GiB allow 2 MiB/s: over an hour for a million snapshots. It does not cover other writers. |
| Compaction alone, keeping a fixed number of bytes | At a high rate that is a few seconds of history. etcd before 3.4.31 silently skips the compacted events of a stream that is not being read, and `EtcdWatch` notices only a suspension of over 40 s. A backup also reads one revision for up to 48 s. |
| **Compaction after 64 MiB, of what is a minute old; a rate of 8 MiB/s; a limit on snapshots** | Chosen. No record or message changes. |

Snapshot commands thus leave at most 64 MiB, a burst of 128 MiB and 60 s at 8 MiB/s: 672 MiB. The limit of 2^20 snapshots adds about 130 MiB
of records, and a recovery as much again. Every placement instance counts the changes that its watch receives, so those of all writers, also during a recovery.

Other changes are compacted but have no rate. A minute of 200 member changes a second, all of the largest records, is 190 MiB.

etcd 3.4.42, 3.5.28 and 3.6.9 let only `root` compact (`kvServer.Compact`). There the rate alone bounds ten minutes of history to 4.8 GiB, so `join etcd` also
sets a quota of 8 GiB. A dev cluster keeps the default. Those releases were read, and not run: neither Debian 12 nor conda-forge has one.
