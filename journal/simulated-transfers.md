# Rollbacks, restores and deputies in the simulator

The simulator had never rolled a volume back, restored it or attached a snapshot, and 80,000 seeds missed [L73](bugs/L73-write-completed-by-sequence.md).

| Addition | How it is checked |
|---|---|
| `TransferClient` sends the requests of `volume rollback` and `volume restore`, and is interrupted or killed in 30% of its runs. An attach races with each. | No guest is attached while the content is incomplete. The end of a rollback counts as one write of the snapshot's content. A restore's writes are a guest's. |
| `SnapshotGuest` reads an attached snapshot through the host's export. | The data equals a replay of the stream. |
| Every 24th seed cuts off or pauses a clone's host as its flatten starts, for 8 to 12 s. | An acknowledged write needs a record whose sequence no later epoch has reused. |

The interrupted steps of a rollback need no model, because no guest may read them.

## Results

| Removed fix | First seed that detects it |
|---|---|
| L73 | 144, the only one of the first 50 seeds with that focus |
| L75 | 918, and 1404 as the only other one up to 3,000 |

With the fixes, seeds 1 to 10,000 pass. They finish 266 rollbacks, and make 23,360 reads of attached snapshots. They found no new bug.

## What failed

- With the usual distribution of durations, up to 10 s, 4 of 30 focused seeds had a deputy, and none of 125 found L73. Half of those
  durations are log-uniform, and so nearly all short. A minimum of 8 s gave a deputy to 19 of 50.
- Seed 6744 of a later commit reported a write without three copies. Its first record had committed, and its last one waited through a partition,
  in which a holder of the first was excluded and included again. The witness checker now counts an excluded member up to the record's `committed_sequence`.
- Combining the focus with the one on many chunks wrote so much that `volume verify` exceeded the operator's timeout at that seed's copy rate.
  Seeds with many chunks now have neither addition.
