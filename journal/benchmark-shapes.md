# Benchmark shapes

The drain benchmark used one volume of 1 GiB. With 500 GiB and data in every chunk, release 0.3.0 does not finish
the same drain, and no tool of the project could show that. `remora-bench` needed 48 such volumes in one process.

## The checker's memory

The checker kept a page of 4 KiB for each 256 KiB that a request had touched, reads included, and a pointer for each
256 KiB of the volume. These figures are computed, for the 2.5 million chunks of `host`:

| Option | Memory | Drawback |
|---|---|---|
| The pages | 9.8 GiB | Reads of unwritten ranges allocate while timing. |
| A hash table by block | About 70 MiB | A rehash stalls the guest, unless the final size is known. |
| **A B-tree by block** | About 50 MiB | A look-up takes several cache misses. |

A block is split into sectors only while they differ or a request is in flight, and a block of zeros is erased.
With resident buffers and 16 MiB of resident heap for each thread, `/proc/PID/task/*/stat` showed no page fault in any
thread during two seconds of `host --scale 0.5`.

Discards break the checker's premise that written values are distinct. Attributing a read of zeros to one of
several concurrent discards can reject a correct history, so such a read is accepted and not recorded.

## Stores that are cleaning

`--age` overwrites a volume once, which reaches only its own hosts and never the destination. Writing and deleting a
large volume would free whole segments without cleaning. So filler volumes get 256 KiB writes that advance by 4 KiB,
which leaves a 64th of each segment live. In `host --scale 0.5`, each of the seven stores had cleaned 0.9 to 2.1 GiB
before timing began, and 7 to 11 GiB by the end of the drain. The first segments that it cleans are almost empty, so this is cheaper than
the steady state of a full store.

## Cluster size

Seven stores that each fit the drained host's data would take 107 GiB for `host`. The others hold half as much, so only
the source gets a large store: 66 GiB. At half scale, the source began at 76% and the others ended at 68 to 73%.

## Failures

- The vhost-user guests first reused the tests' `MemoryFile`, and crashed in the first migration: `SharedMemory` must
  be destroyed on the thread that created it, and connections move between threads.
- fio with 64 jobs did not reproduce the cost of 64 reads of 32 MiB: 444 MiB of daemon memory and a stall of 0.4 s in 0.3.0.
  Sending all requests before receiving any reply gave 4.1 GiB and 5.9 s.
- A guest that writes rarely restarted its workload after a switchover, which dropped the arrivals of its pause from the
  statistics. It now sends one additional write and keeps its schedule.
