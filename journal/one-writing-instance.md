# Only one instance of a VM writes

## Problem

After a migration has sent the guest's memory, two instances exist. If libvirt loses the last reply, it runs both. Epochs let only one
*attachment* write at a time, but not only one *instance* ever: the source wrote, and the destination's first write then took the volume
([L38](bugs/L38-nbd-destination-after-failed-migration.md)). NBD does not show a resume. vhost-user does, but the destination answered the
refused release with a takeover. With several volumes, only the hook's memory tied them together (W99).

## Options for the source

| Option | Result |
|---|---|
| A second QMP socket, with `STOP` and `RESUME` | Rejected without code. It needs `<qemu:commandline>`, running domains lack it, and the event races with the write on another socket. |
| An NBD request that marks the resume | None exists. In QEMU 7.2, `qmp_cont()` and `bdrv_activate()` send nothing, and the FLUSH of `do_vm_stop()` equals a guest's. |
| The destination switches over as soon as it runs | No proof: the source can resume before that. It also does nothing for a destination that arrives paused. |
| The source asks libvirt at the release | Adds to the pause, and a takeover bypasses it. A partition causes both the lost reply and that takeover. |
| libvirt's lock manager plugin | It is called before each resume, but has a private ABI and replaces virtlockd. |
| **The source cancels the preparation before it writes** | Chosen. The release, the takeover and the hook's `volume migrate` all need the preparation, so none needs a new rule. |

The chosen design needs to know, at each write, whether libvirt may have resumed the guest. libvirt's status file is a write-ahead record
of that. `qemuMigrationSrcConfirmPhase()` saves the phase `confirm3_cancelled` before it starts the CPUs, and `virsh resume` waits for the job's end.
The state `running` is saved only afterwards, so the phase decides.

Only root can read the file. A monitor process for each domain reads it on request. The daemon opens the file with `O_PATH` before it
asks, and trusts the answer until that inode has no link, because libvirt saves by a rename. That costs one `fstat()` per write, only while
the hook's preparation is recorded, and one query per save.

A guest that has never paused has no second instance, so its failed migration needs no etcd. An operator's early `prepare-migration`
is not cancelled: the hook marks its own preparations with `is_incoming`.

The same answer shows QEMU's pause, during which I/O limits are now lifted ([P1](bugs/P1-limit-lengthens-pause.md)).

## Options for the destination

Its first write already waited for the switchover of all volumes, but also proceeded if one had *ended*, and vhost-user's first write did
not wait at all. Both checks now run where a write gets its sequence.

| Option | Result |
|---|---|
| A record for the VM in etcd | Puts etcd into the pause. |
| A new kind of stream record | Changes the formats of the store, of backups and of the salvage. |
| **Each volume rewrites one block with its own content** | Chosen. It is a partial write of zero bytes, and `check_abort()` needs no change. It adds one read and one commit to the first write of a domain with several volumes. |

The first version took the daemon's exports with the domain's UUID for its volumes. An independent model tester made both instances write
with that: after a crash, or without a connection, the cancelled volume has no export, and its absence counted as consent. The hook now
writes the list beside each socket. The daemon deletes it once the migration is final, and the hook once the source has stopped.

The hook still detaches all volumes once one is written, because the others may not be final if their source's host is down.

## Missing evidence

- A saved state without the hook's metadata is refused, unless it has `skip_restore_check='yes'`. Deleting the element used to be the override.
  With `virsh start; virsh managedsave`, the save preceded the metadata in at least 5 of 16 attempts on a loaded machine, so `started` now waits 150 ms.
- A migration without it is accepted only if the owner's monitor reports an outgoing migration. Refusing all would break `virsh start; virsh migrate`.
- A storage migration's FIFO delays the first write while it exists, not while it has a reader.
- A killed monitor refuses new migrations, and delays the writes of a running one. `remora-activate` restarts the background processes.

## Limits

- Without libvirt, nothing says whether a pause was a migration's. A vhost-user destination ends if it starts while the resumed source runs.
  Otherwise the caller must end one instance, as with any shared disk.
- A domain of 0.4.1 has no monitor until `remora-activate` has run, and migrates as it did.
- A second migration's job hides the end of the first. That matters only if the first destination is still prepared, and the source
  first writes during the second job, which libvirt or the hook then refuses.
- The source cancels only the volume that it writes. Its requests to another can fail until the hook has killed the destination and returned that one.
- libvirt ignores a failure to save its status file, as on a full `/run`. The monitor then reports an outdated phase.

## The attachment's state machine

`AttachmentMachine` and `GuestState` were extracted first. 1,999 of 2,000 simulator seeds kept their trace hash. Seed 1135 has two hashes, depending on
the heap's layout, before and after the change: `GLIBC_TUNABLES=glibc.malloc.mxfast=0` selects the other one. That cause has not been found.

**Tests.** `ResumedSourceTest`, `test_libvirt_hook_instances.py`, `test_libvirt_resumed_source.py` and `DomainStatusTest`.
