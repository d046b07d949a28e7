# Restoring only with proof of a save

## Problem

The image of a memory snapshot has the same XML as that of a save, but its instance writes on. [L103's fix](bugs/L103-memory-snapshot-restored.md) accepted
every image of the last writer unless a watcher had recorded a snapshot in etcd. An independent model tester lost that record in four ways
([L125, L126, L128, W166](bugs/L125-L128-restore-without-proof.md)), and a killed watcher or a failed host lost it too. Each loss corrupted a guest.

## Decision

The default is inverted. Every instance starts with a random `memory_snapshot_id` in its XML, which etcd lacks, so no image matches the last writer.
The watcher changes the id after each possible snapshot, on its own host only. If it sees the instance end in a save, it leaves the id for the release, which records it
in a local file and in etcd. Whatever is lost, killed or overtaken, the result is no proof, and a refusal. An image of 0.5.0 has no id, and is checked as before.
An image whose volumes were not written since its instance began needs no proof.

| Option | Result |
|---|---|
| Record the id at every end of an epoch | Four paths in the daemon and two in the hook. A killed watcher or a failed host still corrupts. |
| The daemon delays writes until etcd has the id | A system call for each write, and guests stall during an outage of the placement service. |
| Proof in etcd only | L103 rejected this: a save during a shutdown of the cluster would be refused. The local file covers that. |
| The local file only if the release fails | The first version. A release through a daemon of 0.5.0 succeeds without recording the id. |
| No watcher; the hook `stopped` reads the job | A snapshot and a later save would have the same id. An edited hook script is also not upgraded, and would refuse all saves. |
| Proof at every exit that the watcher has seen | A stall across a snapshot and `virsh destroy` would pass, and every stop would write to etcd. |

The tester's five scripts for memory snapshots now end in a refusal. The watcher no longer calls the placement service, and a pending release has no id in its mark.

## Cost

- A save is refused, until the override, if the watcher was dead, or stalled for the whole save or for 5 s of it.
- A save that etcd has not recorded is restored only on its own host.
- A save by this version is refused by a hook of 0.5.0.
- One small file stays in a data directory for each volume that was saved on the host.

## Faults that an independent model tester found

| Bug | Cause | Fix | Test in `test_libvirt_instances.py` |
|---|---|---|---|
| G215: a hung data device blocked `virsh save`, and the volume stayed attached | The hook wrote the local file before the release, without a timeout. | Another process writes it during the release. The hook then waits at most 5 s for that process. | `test_save_with_a_hung_data_device_...` |
| L147: a memory snapshot of 0.5.0 was restored over writes after the upgrade | An image without an id matches the plain attachment id, which a release without proof left as the last writer. | `record` marks an instance that had no id. If its final XML has one, a release without proof records a fixed id that no image has. | `test_memory_snapshot_from_before_an_upgrade_...` |
| L146 (b): a short stall across a snapshot, a write and a suspend hid the snapshot | Only an unpaused domain got a new id after a late poll. | A paused one gets it once its status has been constant for 2.5 s. | `test_memory_snapshot_during_a_stall_before_a_suspend_...` |

Rejected by reasoning, because each would refuse valid saves: for L147, recording the fixed id in `record`, which may run during a save whose image has no id;
for L146 (b), a new id without the delay, which races with a save that directly follows a suspend. That race remains for a save that begins just as the delay ends.

## Later

The sampling left L146 open and caused G220, and [the status history](status-history.md) has replaced it. A stall now refuses a save only if it lasts until 5 s after its end.
The rest of L147 [is fixed too](bugs/L127-L147-writes-with-a-saved-id.md).
