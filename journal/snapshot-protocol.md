# The snapshot protocol

[The store](store-snapshots.md) retains versions, but nothing created a snapshot. Only the chosen options were built. The
others were rejected by reading the code, and nothing has been measured.

| Question | Chosen | Rejected |
|---|---|---|
| What a snapshot is | A *cut*: the owner's last sequence, or a detached volume's end. Later records carry it as their stamp. | A `kSnapshot` record. Aborts, `last_writer_id` and the libvirt hook take any sequence after a release for a write, and a detached volume would need an attachment. |
| Who records it | The placement service, for a whole group in one transaction that requires each cut's epoch | Each owner: incomplete groups need a clean-up, and a deletion needs a live owner. |
| One instant for several disks | One host holds each commit point at its cut until all are cut. A hold times out after 10 ms, doubled in each attempt up to 320 ms. | Coordination by the placement service, whose event loop would delay guests' writes |
| Deletion | Mark, store the mark on three hosts, remove | One swap, after which a recovery could revive a snapshot that a member has dropped |
| Rollback | The owner rewrites the blocks that changed | Writing over NBD, which requires the command to run on that host |

## Traps

- Without a write, a sequence can be cut again. So `decided_through` stays below it, and the owner raises it once a member
  reports an unlisted cut below the commit point.
- A fill that divides a block's versions continues after the last one sent, not at the next one listed: another source may have
  a lower version of that interval.
- A successor's label outranks the source's before etcd shows the handover, and would drop a snapshot that was added meanwhile.
  `merge_records()` keeps it.

## Unfinished

- The simulator's checkers, the model and the mutations do not know snapshots, and no independent tester has seen them. The
  last trap has no test.
- `retained_bytes` of a single snapshot is always zero, because the store counts only per replica.
- `salvage` and the status page omit snapshots, and there is no user documentation.
- A creation in an etcd whose rollback is undetected could delete the snapshots that the rollback has lost.
- `RecordKind::kSnapshot` is now unused, and the store's reference model never cuts at a write's sequence.
