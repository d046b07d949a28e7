# Destructive steps

Each step that destroys data, and the positive evidence that it requires, as of 0.4.1. A timeout, a read error or a missing
record alone is not evidence.

## Replicas, segments, tails and volumes

| Code path | Effect | Positive evidence |
|---|---|---|
| Removal of a member | Tombstone; the host then deletes the replica | The owner has stopped counting it, and three other full members then report that they are complete. The reports expire after 2 s ([L41](bugs/L41-late-removal.md)). |
| Removal of an incomplete member from a full store | The same | Every committed sequence is on three other hosts, in every chunk. A spare counts only above the highest trim sent ([G2](bugs/G2-overfull-deadlock.md)). |
| Trim | A spare drops writes | Three full members durably cover them. |
| `volume delete`, if a guest may be attached | Deletes every replica | Members on fewer than three hosts could accept a write. A member is ruled out only if its host says that the store is gone, it has promised a blocked takeover's epoch, or the operator has removed its host or salvaged the volume ([L8](bugs/L8-deletion-of-a-served-volume.md)). Or a recovery has sealed the opened epoch, and deletion markers on three hosts block every takeover ([G77](bugs/W90-G77-G78-simulator-finds.md)). |
| Cleaning | Frees a segment | Every live block has been relocated. An unreadable block holds its segment until it is readable, repaired or overwritten ([L1](bugs/L1-cleaner-read-error.md)). |
| [Takeover](../docs/replication.md#takeover) | Drops the tail beyond the end that it finds | Of the members that are not excluded, those on all but two hosts, and at least one, are sealed. Unconfirmed replies count as missing while an absent member may answer. Two absent members are abandoned only if their hosts no longer list the stores, or are being removed ([L34](bugs/L34-takeover-abandons-missing-stores.md)); a single one also after the replacement delay. |
| `volume restore --overwrite` | Zeroes the volume | The whole input has been read, and an export verified ([L23](bugs/L23-overwrite-before-verification.md)). |

## Formatting a store, or declaring it lost

| Code path | Effect | Positive evidence |
|---|---|---|
| `StoreReplacer::discard_if_redundant`: corrupt, damaged, rolled back, lost, unverified | loss and format | The store opened without replicas, or all of: (1) this cluster's watermark lists its id (also among the last 16 lost), or its label has the cluster id; (2) this generation (number and id) listed its volumes; (3) no record has `missing_proof`; (4) each listed replica has 1 (damaged, rolled back) or 2 answering full copies, at most two silent hosts, and answers that reach the last known commit; (5) no unopened directory may hold the same id; (6) the same mount and label are still there. The proof expires after 5 s. A volume that etcd lacks counts as deleted only through (1), (2) and the boot's revision checks. |
| The same: missing | loss only | The store has opened in this generation, and a scan of all records finds no member on it and no record that awaits this host. |
| `StoreSet::remove_lost_stores` | loss only | Every directory that the host ever had is in service with another store, on its recorded mount. The data is not touched, and the last watermark is kept. |
| `host discard-store` | loss and format | (1) to (5) with one copy, or the operator's `--force`, received within 4.5 s; (6) precedes the format. |
| `StoreBoot::start_opening` on an empty directory | new store | No map and no complete superblock; the recorded and fstab mounts are present; no foreign signature, host name or cluster id. |
| A boot after an interrupted format | format | `discarded_store_ids` in etcd, and (3) to (6) again. |

Not covered: the replicas of a volume that `--skip-unrecoverable` left out (0.1.0 records only) count as deleted if their store
later becomes defective.

## Orphan collection and metadata recovery

| Code path | Action | Positive evidence |
|---|---|---|
| OrphanCollector, no record | Deletes a replica | Deletion markers from members on two hosts |
| OrphanCollector, unlisted | Deletes a replica | A proven record at least as new as the stored one, and three hosts complete through the replica's highest sequence |
| OrphanCollector, tombstone | Deletes a replica | The volume's record is absent while etcd still has the tombstone, or as above. Two hosts suffice if they also have later writes, whose only repair needs the replica's space ([L46](bugs/L46-removal-during-an-etcd-disk-stall.md)) |
| Rebuild::add_tombstones | Tombstone | A proven or accepted record omits the replica, and a listed one has at least its commit point |
| Rebuild::has_deletion_begun | Tombstones, and drops the record | A proven record, markers or tombstones on two hosts, fewer than three replicas left |
| Rebuild::add_snapshot | Copies a tombstone | etcd or the backup holds it |
| Rebuild::is_deleted_in_etcd | Drops a backup's record | etcd deleted a volume after the backup in the same generation, lacks the record, and no replica exists |
| Rebuild::has_nothing_to_recover | Drops a record; deletes nothing | None beyond surveyed stores without a replica. Named in `deleted_volumes` if proven, else in `omitted_volumes` |
| Rebuild::apply_last_removal | Unlists a member | Its deletion marker, in a proven record |
| Rebuild::abandon_unsurveyed_members | Unlists members, which the collector later deletes | `--accept-unproven` for that volume |
| Watermarks | Deleted, so that no store is declared lost | The recovery declares no store lost. An absent host keeps its watermark only if etcd was intact |
| Tails | Dropped only by the takeover that follows | It runs only on a proven or accepted record, whose `opened_epoch` is never raised |
| Salvage | Changes no replica | |

## A flatten after an unnoticed rollback

A review of the check before a volume's deletion tried its neighbours on real programs. The end of a flatten removes the
clone's key, and so permits the parent's deletion. It relied on etcd's list of the clone's snapshots. After a rollback to before
such a snapshot, the parent was deleted, and the recovered snapshot was unreadable. The flatten now ends only once the witnesses
report the record's `snapshots_version`.

The command's own confirmation often exposes the rollback first, and so does an owner's claim of an epoch that the members have
promised. The first two versions of the scenario therefore passed without the fix. The third keeps an owner that missed the snapshot.
