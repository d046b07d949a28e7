# Checking every read while timing

## Problem

The benchmark guest must detect a stale sector at 20,000 requests/s or more, for hours, with Zipf
offsets that keep several overlapping writes in flight on the hottest blocks.

## Options

| Option | Why not |
|---|---|
| Never overlap requests on a block, and compare with the last write | Removes the races that replication gets wrong, and makes an open loop wait. Not built. |
| Allow the last completed write and any write concurrent with the read | Accepts a new value followed by the old one, which is what a read from a lagging member looks like. Not built. |
| Record the history and search it afterwards | Memory grows with the run, and the search is exponential. Used only as the unit tests' reference. |
| **Distinct values, checked online** | Chosen. |

With distinct values, a write and its reads are contiguous in every linearization, so three ticks
per value suffice: the last start, the first end, and the expiry. The expiry is stored rather than
derived, because a discarded value can be the only evidence that an older one precedes a newer one.
On 10,000 random histories of 12 operations, with unknown outcomes and cancelled reads, the allowed
set of every read equals that of the exhaustive search.

A resent write gets a new write number, although QEMU resends the same bytes. With the same number
the two attempts would be indistinguishable, and a first attempt that took effect late would pass.

## A wrong guess

The first tests used qemu-nbd on a file as the correct server. Two of eleven failed with a corrupt
sector under overlapping requests: the page cache does not make a read atomic against a write.
nbdkit's `file` plugin failed in the same way with three connections until its requests were
serialized across connections. The checker was right both times.
