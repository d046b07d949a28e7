# A fill whose cost does not grow with the volume

## Problem

The drain of a 500 GiB volume under 5,000 random reads/s never ended, and writes waited up to 187 s. Each
read made the target complete one chunk, with the source's coverage of that moment. That left up to
64,000 ranges, each with another sequence set, and four things visited all of them:

| Step | Why |
|---|---|
| A write | Its sequence was removed from every range that had it already. |
| A sync | The report carried the ranges, and the owner computed the missing chunks to rank the hot ones. |
| The start and end of a pass | The set of pending chunks was rebuilt. |
| The copy itself | A slice held data of one chunk and ended with a range, so each needed a round trip. |

## Coverage

| Option | Outcome |
|---|---|
| One bitmap per distinct set, or per interval of sequences | Not built. A stored checkpoint may have 64,000 sets, which would take 1 GB, and a lookup visits every bitmap. |
| A 32-bit index per chunk | Not built. 5 MB per replica at 5 TiB, to allocate in one step and to encode at each checkpoint. |
| A B-tree of ranges with indexes | Not built. Encoding visits every fragment. |
| **A table of sets, and one bitmap per bit of the index** | Chosen. Two sets need one bitmap, 160 KB at 5 TiB, and 64,000 sets need 16. |

A set in the table may overlap the common set, so a write updates only the common set and the union of the others.

The first plan was that a target always adds only the sequences that its order requires. That is safe, but a
target that is cut off from its owner would then store a write without covering it, and
`TakeoverKeepsAWriteThatSurvivesOnlyInAFill` relies on that coverage. So the target limits what it adds only
once the table has seven sets.

## Slices

A slice is now whole chunks or a part of one. A pass claims as many pending chunks as the last slice held, and
twice as many after a slice with room left. Chunks in between that are complete or claimed travel as a list to
skip. A missed read starts a claim too, so in sparse data it completes 32 chunks, and soon all of an empty volume.
Reads and the sweep have separate claim sizes, because one may be in sparse data while the other is in dense.

A pass starts at the complete source with the fewest passes. With a fixed rotation, all 32 end up waiting for the
slowest source, although a drained host has no guests and could serve most of them.

No set of pending chunks is kept. It would have to be rebuilt after each new gap in the stream, which is a
cost per sync that grows with the volume. A cursor reads the coverage instead, 128 runs at most per search.

The owner no longer knows which chunks a target lacks, so it sends its whole ranking of about 4,000, at most
every 2 s, and only to an incomplete member on a host that serves the guest.

## Counted

Instructions in a release build, with every second chunk complete (`FillCostTest`). The first column includes
allocations that the second finds pooled.

| Step | 256 chunks | 128,000 chunks |
|---|---|---|
| Commit of a write | 4,868 | 1,117 |
| Read | 5,606 | 4,481 |
| Sync | 8,381 | 5,309 |
| Claim | 2,571 | 2,577 |
| Completion of a chunk | 2,564 | 2,570 |

In a profile of a dense 1 GiB copy on tmpfs, the fill's and the store's own code took about 15 µs of CPU per
slice at the target and 40 µs at a source. The kernel and TLS took several times that. At 1 GiB/s a slice
arrives every 120 µs, so that rate cannot leave the p99 of a guest on the same thread unchanged. A packed
format for the runs was not built, since protobuf was not among the profile's leading entries.

At 5 TiB the placement service then spent 65% of its time in `IntervalSet::add`, whose union inserted one
interval at a time. Union and difference are now linear.

## Order in an aged log

Reading in the source's physical order should give larger requests. A model says by how much: a 4 GiB
volume alone on its store, written in random order and then once more at random, ten blocks per commit.

| Blocks that are sorted by address together | Blocks per contiguous read |
|---|---|
| A slice | 1.00 |
| A chunk | 1.00 |
| The 32 chunks in flight | 1.02 |
| The whole volume | 2.04 |

Only a scan of the whole log gains anything. It completes no chunk before its end, so it could not resume or
use several sources, and it would leave the target as fragmented as the source. It was not built. Copying
write-hot chunks last was not built either: a slice already omits every block that the stream has delivered.
