# G62: a retained replica blocks its volume's repair

**Found by** an independent model tester of the fix of [L46](L46-removal-during-an-etcd-disk-stall.md). A host returned with a removed replica after another
member had died. It was the only possible target, and the replica occupied the space. No repair began in 150 s; 0.4.0 repaired in 4 s.

**Cause.** The host deletes the replica only once three members are complete, or two have later writes and the record lists a new
member in its store. An idle volume has no later writes. With a spare on another host, the planner adds no member in that store.

**Not fixed.** The replica is the third copy of every block that has not been overwritten, so each deletion before the repair lowers
their copy count. 0.4.0 did that. The volume's wait reason now names the host, the store, the replica's size and the remedies.

**Designs that were not built.** Each repairs in place, and keeps the copy count.

| Design | Obstacle |
|---|---|
| The record lists the replica again | Its host may delete it at that moment. A listed member with a deletion marker means that etcd has lost data, and freezes the metadata. |
| The store gives the replica's blocks to the new member's id | It needs a new log record. The new member would claim coverage that no fill has confirmed, and lost writes can be detected only while the record has their epoch's end. The first new member is often a spare, which may exist before the host has seen the tombstone. |
| The replica frees each chunk that the new member has received | It needs a new log record too, because coverage is removed by sequence and not by chunk. |

The second is the smallest. A mistake in it returns wrong data, whereas the wait keeps every block on three disks.

**Cost.** Until an operator acts, `min_durable_copies` is 2. After the loss of both members, only a salvage reads the replica.

**Tests.** `test_status_names_the_retained_replica_that_blocks_a_repair`, and the expected failure
`test_idle_volume_is_repaired_on_the_host_of_its_retained_replica`.

**Fixed in 0.5.0:** the repair [reuses the replica](../replica-reuse.md).

**Open:** a replica that was removed before a metadata recovery is not reused. Its versions may belong to writes that the recovery has lost, and a fill compares only versions.
Reuse would need a fill that compares every block's checksum. `test_repair_reuses_a_retained_replica_from_before_a_recovery` is an expected failure.
