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

## The cases that the first design left open

**A second job hid the end of the first.** The phase said that *a* migration runs, but not which. The monitor now also reports the job's
`asyncStarted`, which the destination's hook records in the preparation. Any other job counts as a resume. The daemon's memory was rejected
for that, because a reload loses it. libvirt before 8.5 saves no start time.

**The source's other volumes failed (W99).** A destination's attempt to write switches over every volume that the source has not cancelled.

| Option | Result |
|---|---|
| The source cancels all volumes before it writes | Simultaneous first writes still split them. |
| One volume decides before the others switch over | Adds a round trip and a commit to every pause. |
| **A former owner asks the monitor before it fails a request** | Chosen. If libvirt has resumed the guest, requests wait for the volume's return, as those of vhost-user do. They fail once the destination has written. |

The query runs only for a request after the release, so a successful migration never makes it. Waiting without it would deadlock a
`volume migrate --force` during the memory copy, because QEMU's pause awaits those requests.

**libvirt ignores a failure to save its status file.** Each write during a migration now also checks that the file's file system is writable, and has
an inode and 1 MiB free. Otherwise a new migration is refused, and writes wait until the file has been replaced or the preparation ends.

That covers only a failure whose cause lasts until a write. No complete fix exists. Take a successful migration's last write before the pause, and a resumed
source's first write after saves that failed at `open()`, as with `EMFILE`. The NBD bytes and all of libvirt's files are equal, yet the first must
be acknowledged and the second must not. Only libvirtd's memory differs. A query for each write would stop the guest whenever libvirtd restarts, and
is no proof either: libvirt sets the state `running` after it has started the CPUs. inotify sees failed writes but no failed `open()`, and allows 128 instances for each user.

**Without libvirt** the same two executions are equal for an NBD server, and no file differs. So the caller must choose the instance, as with any shared disk. One
command does that (`test_one_command_selects_the_writing_instance_without_libvirt`). [guarantees.md](../docs/guarantees.md#two-instances-of-a-vm) states both limits.

A domain of 0.4.1 has no monitor until `remora-activate` has run, and migrates as it did.

## The attachment's state machine

`AttachmentMachine` and `GuestState` were extracted first. 1,999 of 2,000 simulator seeds kept their trace hash. Seed 1135 has two hashes, depending on
the heap's layout, before and after the change: `GLIBC_TUNABLES=glibc.malloc.mxfast=0` selects the other one. That cause has not been found.

**Tests.** `ResumedSourceTest`, `test_libvirt_hook_instances.py`, `test_libvirt_resumed_source.py` and `DomainStatusTest`.
