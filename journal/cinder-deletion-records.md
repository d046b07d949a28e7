# The Cinder driver's records of deletions

## Problem

Cinder deletes volumes and snapshots that have clones, so the driver defers those deletions. [Its first design](openstack.md#deleting-parents) took a deleted row
for a snapshot's deletion, and trusted a volume's label for good. That destroyed a restored volume ([L88](bugs/L88-restored-database.md)) and an unmanaged
snapshot ([L89](bugs/L89-unmanaged-snapshot.md)), and leaked a purged one ([P31](bugs/P31-uncollected-snapshots-and-imports.md)).

## Rule

An object is garbage if the driver has recorded its deletion in remora, and Cinder has no row for it. Each use removes the record.

- The row alone protects an object that a restored database offers and nobody has used yet, and one that was used under 0.5.0.
- The removal alone protects an object that was used, and whose row a second restore or `os-unmanage` has removed.
- The collection reads the row first and the record second. A use needs a row, so no lock is needed.

Refusing each use of a recorded object would have been simpler, but would have locked out the tenants who already use one.

## Where a snapshot's record is

| Option | Result |
|---|---|
| A label on its volume | About 420 of the 512 bytes are free. That holds 38 records with a 32-bit digest each, and a volume has up to 128 snapshots. |
| A label on each clone | The record disappears with the last clone, when it is needed. Finding the clones takes a scan of all volumes. |
| A field in Cinder's row | A purge removes it. |
| Cinder's `driver_initiator_data` | It survives a purge, but a driver cannot delete from it. |
| A label or flag on remora's snapshot | The cleanest, but a new command and record field, which the hosts of a mixed cluster lack. |
| **An empty volume whose label names the snapshot** | Chosen. It needs only existing commands, and has no limit. |

The marker shows in `volume list`, and counts 512 bytes against the limit on overcommit. If that limit refuses it, the deletion still succeeds,
and the snapshot stays until its volume is deleted. An error would stop the cascading deletions that free a full cluster.
