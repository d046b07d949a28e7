# Recovering the metadata from the hosts

## Problem

Version 0.1.0 assumed that etcd keeps its data. Reading the code showed what followed otherwise:

- On an empty etcd, the attachment watch's snapshot made each host read its volumes, find none, and end
  every running guest's attachment. Hosts also forgot each other's addresses.
- On a restored etcd, a former owner claimed again and again until it passed the members' promise,
  sealed them with an old opened epoch, and dropped the acknowledged tail.
- A host whose device was replaced after the backup erased its new store.

The first two are now the mutations `revision_never_decreases` and `outdated_record_refused`.

## Options

**What a recovery reads.**

| Option | Verdict |
|---|---|
| Only a backup of etcd | Rejected. Each later migration or repair makes it wrong. |
| What replicas already had: promises, tails, coverage, releases | Rejected. "The highest epoch wins each sequence" recovers acknowledged writes, but without the epoch ends it revives a write that a takeover had dropped, after a read saw the older value. Names, sizes and owners are missing too. |
| Each replica stores the newest record that it was told | Chosen. About 300 bytes per replica and change, in the commit of the sync that carries it. |

**How the end of the stream is found.** A second algorithm inside the recovery would have needed its
own proof. Instead the rebuilt record is that of a takeover that has only claimed, and the existing
takeover runs. A handover whose swap was lost, a release and a half-finished takeover need no new case.

**Whether guests stall.** Collecting without a seal races with a prepared handover whose record no
member has yet. Sealing first makes the reports final, and costs the guests a pause. Restarting the
daemons' services would have been simpler still, but closes the guests' connections.

**Detection.**

| Signal | Misses |
|---|---|
| etcd's cluster id | A restore with the same names and token has the same id. |
| A lease | Snapshots contain leases. |
| A key that the leader rewrites each second | Needs a second key for conditions, and constant polling by every host. |
| The revision of each reply (chosen) | A restore with a raised revision, and daemons that have restarted. |
| A failed swap that finds an older key (chosen) | Idle hosts. |
| Stored records at boot (chosen) | Hosts that hold nothing newer. |

None is complete, so the first daemon that notices freezes a key for all, and members refuse an outdated
record by themselves. The manual recommends an empty etcd, for which detection is exact.

**Revisions.** Caches and attachments ignore records with a lower revision. Resetting each of them after
a recovery would have touched a dozen classes. One decorator puts the generation in the upper 16 bits
instead, and no user of `KeyValueStore` changed. Generation 0 is the identity, so 0.1.0 interoperates.

## What the simulator found

With a loss in every seed, the first version failed 9 of 2,000.

| Finding | Change |
|---|---|
| A takeover promoted a spare and never opened. The rebuilt record called it a spare again, it refused trims, and the volume never settled. | The inventory reports promotion. |
| A host that lost its disk and its watermark counted boots from 1, so its old store was never known to be lost, and a takeover waited forever. | Rebuilt members have boot count 0. |
| A store that could not be opened at the first boot without a watermark was later treated as replaced. | Not changed: the erase check still requires two other copies. Documented, and those seeds inject no failing disk. |
| An unfinished forced attach is forgotten, and the attachment that it had ended serves again. | Not changed. Ranking claims above opened records would fix it, but a claim made in a restored etcd with a raised revision would then win with an outdated member list, and the real replicas would get tombstones. |
| A rollback by one revision went unnoticed, because the leader key raised the revision again first. | Not changed. Such seeds end without a verdict: 17 of 20,000. |
| A release reached a replica before the record that names its successor, so the takeover after the recovery detached the volume. | Not changed. No write is lost, and ordering the two would add a round trip to the pause of an unprepared migration. Documented, and the checker allows it. |

Before the last of these was found, 20,000 seeds with a loss each had passed.

Wrong guess: that every holder of an epoch's write has that epoch's record. A checker for it failed in
10 of 1,200 seeds: a fourth member can get writes before its sync once three others have answered. What
holds, and is enough, is that three replicas have the record before a write is acknowledged.

## At 48,000 volumes

The first `recover --dry-run` did not finish within 60 s. A snapshot of the root prefix includes the
event log, and etcd 3.4 visits all remaining keys for each page of 1,000. With pages that double up to
16,000 keys, and one rebuild per survey instead of one per round, it takes 14 s. The two changes were
measured only together. Reading the prefixes separately would not avoid the events, which lie between
the hosts' tombstones.
