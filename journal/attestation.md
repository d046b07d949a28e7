# Attesting the log's end

## Problem

Recovery drops a damaged commit as torn unless a later commit says that it was durable. The last one
has no successor until the next write or checkpoint, up to 10 s later. Bit rot there was an undetected
rollback, and with a second rollback it lost an acknowledged write in one of four million seeds.

## Options

| Option | Result |
|---|---|
| An empty commit when the log goes idle | The first plan; not built. Recovery finds a segment through the headers of the one before, so damage to all headers of one segment hides every later commit, the empty one included. It also adds half to the log of a guest that writes one block at a time. |
| The position in the superblock | Needs ordering with the checkpoint's two superblock writes. Not built. |
| **A fixed block, 50 ms after the position advances** | One class beside the log writer, and no format change: 0.1.0 ignores the block. |
| A second write before the acknowledgement | Closes the window, and doubles the latency. Not built. |

It is written under load too. That needs no detection of idleness, makes the assumption one sentence,
and costs at most 20 writes a second.

## The fault model

Rot may hit any block only if it uses up the seed's one rollback. Otherwise it spares the attestation
and every commit at or above the attested position, which the simulator reads from the disk image.
Injecting it only into an idle store was rejected: a commit that completes ahead of an earlier one
can rot and be acknowledged afterwards.

Seed 1262965 no longer reproduces, so the evidence is the three tests in `store_loader_test.cc`.
