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

## What remains

libvirt has no counter of snapshots, so the watcher samples. It misses one if a single stall of under 5 s spans the whole snapshot, a write and the start of a save.
The snapshot's image is then as acceptable as the save's.
