# Copy chunks by version while the stream continues

## Problem

A chunk that is rewritten thousands of times a second must finish copying, without stalling the guest.

## Options

| Option | Used by | Why not |
|---|---|---|
| Dirty bitmap, repeated passes | QEMU's background mirror | May never converge. |
| Lock the range while it is copied | Mayastor | The lock's duration becomes the guest's tail latency. |
| Pause, snapshot, copy the snapshot | Longhorn | A pause, and snapshots as a prerequisite. |
| Forward writes only below a cursor | Ceph, Crucible | Forces one copy order, so hot chunks cannot go first. |
| Send the stream to the target from the start; merge copied blocks by version | | Chosen. |

A block's version is the sequence that wrote it, so a copied block and a streamed write commute. The
same operation serves relocation, repair of bit rot, and catch-up after an absence.

## Decisions in the implementation

- The source is stateless. Each 128 KiB slice carries the coverage that the source noted before it,
  and the target adds the intersection at the end of the chunk. A session per chunk would have needed
  expiry and cleanup for no gain.
- A request names a range of chunks, and the range doubles while no data is found. A thin 500 GiB
  volume has 128,000 chunks, and one request for each would dominate its migration.
- The owner orders a fill only once the member receives the stream. An order sent with the sync that
  revives the member would miss the records committed during that round trip, and cause a second pass.
- Under a low rate limit, slices of started chunks go before new chunks. Otherwise eight chunks
  advance together, and a lost connection discards all eight.
