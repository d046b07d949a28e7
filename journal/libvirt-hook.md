# The libvirt hook

## Problem

`virsh start`, `migrate` and `destroy` must attach, prepare, commit, abort and detach. libvirt's hook
interface withholds three facts that this needs:

1. `prepare` has the same arguments and XML for a start and for an incoming migration.
2. No hook marks the switchover.
3. In libvirt 9.0, `release` has no reason. A shutdown, a finished migration's source, a failed
   migration's destination and a failed start all look the same.

## One socket path on every host

An attachment's socket contains its random id. Only `migrate` and `restore` may rewrite the XML, so a
start cannot learn the path. The hook keeps symbolic links at fixed paths instead. The directory of
links is also the record of which domain holds which volume: `attach` on the current owner succeeds,
so without it a second domain on the same host would share the disk, and its `release` would detach
the first domain's.

## Start or migration

| Option | Why not |
|---|---|
| Prepare the volumes in `migrate` | It also runs for offline migration, and libvirt runs no `release` if it fails before `prepare`. Both leak a preparation. |
| Add a mark to the XML in `migrate` | An offline migration would store it in the definition. |
| Read libvirt's status file | It is internal. |
| **A mark file from `migrate`, valid for 10 s** | Kept. |

The mark leaves one hole: an offline migration of a running domain, then `virsh start` on the
destination within 10 s. The second guest would be a prepared destination and take the disk at its
first write. So `started` fails a marked domain whose QEMU has no `-incoming`. With real daemons that
check was what refused the start, on both frontends, and the running guest saw no error.

## What an exit means

| Option | Why not |
|---|---|
| The source always commits; the destination always aborts | A guest that moves, never writes and is destroyed returns its volume to a host without a VM. |
| A background process that follows libvirt's events | It must survive restarts of libvirtd, and an abort would race with the source's resume. `release` runs before the source resumes. |
| The source's `release` clears the record's predecessor | It changes the ownership protocol. It also hands the volume to a destination that crashed during an earlier migration. |
| **Ask whether the other host's attachment has a connection** | Kept. It needs no stored state, and one rule serves both directions. |

A count of zero can also mean that a daemon has just restarted. Detaching a running VM's disk is far
worse than leaving a volume attached, so the source waits 3 s for a connection, and leaves the
preparation in place if the destination does not answer.

Two races of a few milliseconds remain when both QEMU processes die at once, between the count and
the command that follows it. Each leaves a volume attached without a VM, which `volume detach` ends.

## Several disks

The protocol refuses an abort for each volume separately. If the destination wrote to one disk, the
source's memory is stale for all of them, so the hook detaches the others too.

The same reasoning found a bug in the automatic abort of vhost-user-blk. With two disks, of which the
destination had written one, `cont` on the source took the other from the running guest: the stale
source's write succeeded and the live guest got an I/O error. The owner now refuses that abort while
its guest is connected (`test_resumed_source_takes_no_unwritten_disk_from_the_running_guest`).
