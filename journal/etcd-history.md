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

## A million snapshots

One run of a dev cluster: four hosts, the placement service and etcd 3.4.23 with its default quota, all on four cores of a shared machine, on tmpfs.
8,192 volumes had names of 63 characters and 508 bytes of labels, and 256 of them were attached to one host and written. Twelve clients created
128 snapshots of each, with names of 63 characters, in groups of 32.

| Step | Result |
|---|---|
| 1,048,576 creations | 34 minutes, no failure. etcd's file was 420 MiB after 90 s, and **552 MiB** at the end and after every later step. |
| One more | Refused in 0.01 s. `volume create` took 0.05 s. |
| Reload of the host with the 256 guests, and a read and a write of each in turn | 17 s |
| `volume delete`; `metadata backup`; `metadata recover` | 0.14; 1.5; 28 s |
| Drain of a host with a member of every volume | **Stopped after 420 s**, with 3,778 of 8,192 volumes done, and still progressing at about 9 a second. All guests' data was correct. |
| Memory at the end | Hosts 1.3 to 1.9 GiB, the placement service 0.7 GiB, **etcd 15 GiB** |

The cores allowed about 500 snapshots a second, or 4 MiB/s. So this run shows the compaction alone: the rate never delayed a command.

I had not expected etcd's memory. It keeps its last 100,000 Raft entries in memory, whatever their size, and a group's transaction has up to 512 KiB.
That would be all 8 GiB that the run wrote, and Go's collector doubles it. `join etcd` and dev clusters now set `snapshot-count` to 10,000, the default
of etcd 3.6, which with 5,000 entries for slow followers should keep less than half of this run. That was not measured.

## Concurrent deletions

127 deletions of one volume's snapshots on the same machine, one run each:

| At a time | Before: failures, time | With the queue |
|---|---|---|
| 32 | 8, 8.1 s | 0, 3.3 s |
| 127 | 109, 5.1 s | 0, 3.3 s |

The first version only refused a command after 2 s in the queue, and deletions failed beside a million snapshots: the CLI sent them once. It now repeats those.
Merging a volume's waiting changes into one swap would be faster, but each command has its own token and deadline, and a clone may forbid one of them.
