# One admission for flattens, rollbacks, restores and imports

## Problem

Each operation checked the last reports by itself, and reserved nothing. Two flattens that each fitted filled the stores together, and a deep clone was not checked at all (G103).
Near the limit the command counted blocks, so the outcome depended on its version (G161) and its certificate (G104). No party knew whether a full store would accept overwrites (G160).

## Decision

`space_admission.cc` computes the size of one copy after the work, from a bound or from the owner's count, and checks it against reports, copies in flight and reservations.
The size is stored in the volume's record, and counts while the volume is flattening, or importing for a transfer. What a store has reported is subtracted.

| Question | Option | Result |
|---|---|---|
| Where is a reservation kept? | In the leader's memory | Lost at each change of leader, and a flatten can last hours. Not built. |
| | Derived from the bound at each check | The bound of a half-flattened clone is up to twice its need. Not built. |
| | In the record | Chosen. It ends with the state that it belongs to, so nothing releases it. |
| Who obeys it? | Also repairs and moves | A salvage's bound can be 1,024 times its data, and would delay repairs. Not built. |
| | Only work that announces its data | Chosen. |
| Who counts a rollback's blocks? | The command | It was so: G161, and G104 for hypervisors. |
| | The leader | Listing terabytes would compete with migrations, and it learns of allowances only from late reports. Not built. |
| | The owner | Chosen. A transfer always has one. A detached clone has none, so the command still counts for a flatten. |
| What does a rollback free first? | Every changed block | It was so. A stalled guest of another volume takes that space at once. |
| | The blocks that end as zeros | Chosen. The rest are overwrites, so a copy never exceeds both its initial and its final size. |
| A deep clone's flatten does not fit | Refuse the clone | It would refuse a clone that needs no space. |
| | Do not flatten | Chosen. The limit of 16 ancestors still holds. |

## Limits

- Guests reserve only through `max_overcommit`. At its initial value of 1, all of these operations are covered by it.
- A reservation is in the stores of the volume's copies, whereas admission accepts any three stores, because copies can move. Several operations may therefore count on the same empty store.
- A flatten whose bound fits reserves the bound, so a second one can be refused until the first ends.

## A flaky test

`test_killed_incremental_that_fits_once_can_be_repeated` once waited for ever at 178,126,848 bytes, while members logged a full store. The first guess was a rollback that stopped early.
The figure is 170 MiB less 128 KiB, which is one frame of the stream: the kill raced with the last write, and a rollback rewrites only what has changed.
Nine further runs of the old test did not repeat it. The test now waits for all blocks before the kill, and checks the rewritten bytes exactly.
