# L74: a flatten releases an ancestor that a clone of a clone needs

**Found by** an independent model tester of snapshots and clones.

**Symptom.** `middle` had overwritten all data of its parent `base@s`, and `leaf` was a clone of `middle@t`. After `volume flatten middle`,
`base@s` could be deleted, and `leaf` was unreadable for good.

**Cause.** A snapshot counted as flat if its sequence was at least `flattened_sequence`. The flatten copied nothing, so that was the sequence
of `middle@t`, which lost its ancestors. Its clone and its open readers had copied the old list. A snapshot that entered the record between the
flatten's last copy and its swap had the same fate. The simulator's checker repeated the product's comparison, and so agreed with it.

**Fix.** The swap raises `flattened_sequence` to the last snapshot's sequence, and lists the snapshots at that sequence in
`Lineage.dependent_snapshot_ids`. They keep their ancestors, and later ones at the same sequence are flat. A clone that 0.5.0 has left in this state
is protected as a [dependent](../snapshot-dependents.md) of each of its ancestors. One whose ancestor 0.5.0 has already deleted stays unreadable.

| Rejected | Why |
|---|---|
| `flattened_sequence` one above the snapshot, and a flag in later snapshots | A 0.5.0 host would read such a later snapshot through a parent that may be deleted. |
| A flag in each snapshot that has ancestors | The snapshots that 0.5.0 stored lack it. |
| A write of the flatten's own before the swap | It prevents an abort, invalidates a saved domain, and must be repeated after each racing snapshot. |

**Cost.** One field, of at most 128 ids. Such a snapshot now keeps the parent, as clones.md always said.

**Tests.** `FlattenEndKeepsTheAncestorsOfEachExistingSnapshot`, and `FlattenWithoutCopiesKeepsTheAncestorsOfASnapshot` with the mutation
`flatten_keeps_snapshot_ancestors`. The checker now remembers the ancestors that a snapshot was created with, and random seeds delete a flattened clone's parent.
Without the fix, the 258th seed failed.
