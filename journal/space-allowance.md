# Space: a limit on overcommit, and an allowance for each replica

## Problem

A 500 GiB volume attached on stores of 256 MiB, and health was ok at 32,000 times overcommitted. Once one volume had filled its stores,
its neighbours' overwrites waited too, although they need no space. In `test_overcommit.py` their first write timed out after 120 s.

## Who waits in a full store

| Option | Result |
|---|---|
| Reserve each member's full size | Not built. Volumes would no longer be thin. The limit on overcommit gives the same for the whole cluster. |
| Look up each write in the map, and accept overwrites | Not built. It puts a device read before each append. |
| Stop growing replicas 1/32 before the store is full | Not built. Growth is exact only at a checkpoint, and two checkpoint intervals are 1/32 of a small store. It also costs capacity. |
| **Give each replica an allowance when the store becomes nearly full** | Built. That store already checkpoints continuously, so overwrites stop counting soon. No capacity is lost. |

The allowance is the replica's estimate at that moment, plus half an append window. The estimate is an upper bound, so the store needed no new
count, and the allowances together take a third of the margin. The member decides alone.

That does not suffice by itself. A volume that commits on its spares kept sending to its full members, until the store refused everyone
([G1](bugs/G1-refused-record.md)). A refusal by the member would block a record that the owner had sequenced in reliance on it. So the owner sends
no data to a nearly full member while three others have space. It does not make an exception for late members: they are frequent under load, and each
exception would let the replica grow.

Overwrites of 64 KiB, one at a time, beside a volume that had filled three stores; on tmpfs and a heavily loaded machine, one run each:

| Store | Allowance only: total for 500 writes, longest | With a heartbeat 10 ms after the report |
|---|---|---|
| 256 MiB | 9.2 s, 245 ms | 3.9 s, 134 ms |
| 1 GiB | 1.3 s, 245 ms | 2.2 s, 17 ms |

A fast guest exceeds an allowance of 2.7 MiB before a checkpoint ends. The owner then learned of the free space only with its next heartbeat.
The second run had three to five times the median latency from other load, so only the longest waits compare. On an 8 TB store with 144 replicas
the allowance is about 90 MiB; that was not measured.

## The limit

It is a key of `placement.toml`, not of etcd. A new deployment then gets 1 and an upgraded one none without any migration, and a loss of etcd
keeps it. The price is that each instance has its own copy.

A snapshot reserves its whole size. A tighter bound, the live data at its creation, would rest on reports that lag. The leader counts commands in
flight, so 16 concurrent creations get exactly the four that fit. Capacity is computed per domain, since three unequal domains hold only what the smallest does.

## Imports

`qemu-img measure` gives the allocated data without reading it. It overestimates a file that stores zeros. Counting exactly would read each image twice.

## Growth

Relief began at 80%, which leaves 13% for all moves. It now begins when the lowest growth of three samples of 5 s would reach 80% within ten
minutes, from 60% on. The lowest is used because overwrites make the reported size a sawtooth. Targets must pass the same test, or a cluster that
fills evenly would pass copies around. This is tested only in the placement simulator.

## Not done

G24 and G85 concern thin store files on a shared file system, which production stores are not. They are unchanged.
