# Hot-plug under libvirt

## Problem

A running domain could not gain or lose a volume: `virsh attach-device` failed on the hook's socket path, which only `prepare`
creates. libvirt 9.0 runs no hook for a device change. Every cloud attaches volumes to running guests.

## Options

| Option | Result |
|---|---|
| The control plane calls `volume attach`, and gives QEMU the real socket | An operator's prototype did this. The path differs on each host, the socket is open to the whole group, and the control plane must decide migrations itself from `volume show`. It would prepare a migration for any volume that had another owner. |
| A process that follows libvirt's device events | Not built: the event comes after QEMU has connected, and the link must exist before. |
| One command that also runs `virsh attach-device` | Not built: Nova calls libvirt itself, and users need their own disk XML. |
| **`domain add-volume` before, and `remove-volume` after, libvirt's call** | Chosen. They run the hook's own steps for one volume, so replication gains no rule. |

## What had to be ordered

- **The domain's stop.** libvirt orders a domain's hooks, but not these commands. A claim after `release` has listed the claims would
  leak its attachment. The command takes a lock and then checks QEMU's pidfd; `release`, which follows QEMU's exit, waits for
  that lock. So one of them sees the other. The pidfd is opened before the XML is read, so both are of one instance.
- **`virsh metadata` blocks while libvirt runs a hook**, so it must stay outside that lock.
- **The start's background process** may still write the metadata, with the old set of volumes. A second lock was the first idea, but a
  blocked `virsh` would hold it across the domain's restart. Instead each writer compares the links with what it wrote, and repeats.
  If a writer is killed in between, the metadata lacks a volume or has an old id. A migration then needs the owner's monitor to report
  it, or is refused; a restore is refused.
- **A fenced instance** must not take a volume that is meant for its replacement, so `add-volume` first checks every disk's attachment.
- **A migration's source** may regain its volumes, and the destination's writes depend on the whole set until then. Both commands wait for that to end.

Each `add-volume` starts a monitor for its volume, since the domain's monitor has a fixed set of sockets. A monitor now exits once its
sockets are gone; otherwise each plug would leak two processes.

## Growing an NBD disk

QEMU's NBD client keeps the size from its handshake, and an operator's trial showed the old size in libvirt after a resize. Dropping the
connection to force a new handshake was rejected without a trial: libvirt cannot set `reconnect-delay`, so the guest's requests would fail.
The docs state the limit, and Cinder refuses to extend an attached NBD volume.
