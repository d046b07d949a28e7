# Clones: a parent reference and one cache per host

## Problem

48 VMs from a 2 GiB image took minutes and 288 GiB, because each was an import. The targets are 100 ms for a clone of any size,
and one network transfer of each block for 48 clones that boot on one host.

## Options

| Option | Result |
|---|---|
| Fill each clone from the image in the background | Not built. 48 clones still copy 288 GiB, and their members are incomplete meanwhile, which blocks trims and removals. |
| The image as a member on every host | Not built. A record has at most 16 members, and takeovers would wait for them. |
| A parent reference, and an evictable replica in each host's store | Not built. It would keep inherited blocks local across restarts. But recovery, the orphan collector, placement and the space rules would each need an exception for it. |
| **A parent reference, and a cache in each host's memory** | Built. The store, fills and spares are unchanged. A flatten makes a clone local for good. |

A clone relies on one property of the store: a block has version 0 exactly if it was never written, and a discard keeps a version.
The owner therefore reads the clone's replica first and the parent second. A read takes effect when the clone's member answers, so the
lease and the read rule stay as they were. Only a clone's reads ask for the mask of unwritten blocks, so other volumes pay one branch.

## Measurements

`python3 -m bench.clones --provisioning thin` on tmpfs, one run on 8 cores of a shared machine, with a 256 MiB image.

| Measure | Result |
|---|---|
| `volume clone` at 1 GiB and at 16 TiB, median and maximum of 20, with the process's start | 35 and 41 ms; 32 and 40 ms |
| 48 clones read the whole image on a host without a copy | 1.00 transfers of each block; 631 MiB/s, checked by 48 clients on the same cores |
| 4 KiB read p50 and p99: empty cache; cached; flattened | 299 and 2,007 µs; 102 and 330 µs; 74 and 246 µs |
| Flatten | 288 MiB/s |

A hit costs 28 µs more than a local read: one more round trip between threads. A cache for each thread would save that, but
multiply the transfers and the memory by the thread count.

1,000 clones on 64 hosts were not measured. By arithmetic, the parent's three hosts send what 64 guests would read: for a boot
that reads 300 MiB, 6.3 GiB each, or 5 s at 10 Gbit/s. That is a bottleneck for a fleet-wide boot. Caches that serve each other
would remove it, and were not built.

## Lifetime

The first draft marked a snapshot as being deleted, and then looked for clones. A refused deletion thus left the parent marked, and
the deletion of a whole volume had no mark at all. Now the check comes first.

The second design kept clones out of the parent's record, so that concurrent ones never conflict. A creation rewrote the parent's name key, and a
deletion compared it. That orders the race, but the parent's hosts then do not know of its clones. An independent model reviewer showed the loss: after an
unnoticed rollback of etcd, the parent's record still proves itself, and the clone's key is gone.

So a snapshot's first clone raises a version in the parent's record, and waits until its hosts have stored it. A later clone only requires that another one's key
still exists. That also orders the race: the name key's mutation was no longer detected, and the key was dropped.
A recovery rebuilds the clones' keys from their own labels, and refuses deletions if it may have omitted a volume.

A flatten ends in two swaps. The first records the sequence from which nothing is inherited. The second frees the parent, once three hosts have
stored the first. A label never forgets that sequence, because a migration's destination may store an older record with a higher rank.

## What the tests found

The simulator creates and flattens clones in every sixth seed. Of the first 3,400 such seeds one failed, without a clone: a snapshot of a detached
volume ended at a release that its members still had in their tails, so no member served it. That is the usual state of an image.
