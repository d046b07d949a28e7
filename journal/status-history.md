# Reading every version of libvirt's status file

## Problem

The [proof of a save](proof-of-a-save.md) came from a watcher that sampled libvirt's status file every 20 ms. After a late poll it could not tell a suspend from a
snapshot, a write and a suspend. Three patches chose among those guesses with thresholds of 60 ms, 2.5 s and 5 s. Each left a way to accept an outdated image (L146) or
to refuse a valid one (G220). No threshold can be right: both histories leave the same file.

## Options

| Option | Result |
|---|---|
| Keep polling while another process writes the metadata | Closes L146 (a) only. Each late poll still forces a guess. |
| Bind the proof to the daemon's write position | The XML cannot change during the save, and the guest writes between the id's creation and the save. Every busy guest would be refused. |
| `virsh event` | A snapshot has no event of its own, and libvirt queues the event of a save's stop after the hook's release. |
| `virsh qemu-monitor-event`, counting `MIGRATION` | A snapshot's events look like a save's, and no event marks the end. A restart of libvirtd loses the subscription. |
| inotify | Counts the replacements of the file, but their content is gone. |
| **fanotify** | Chosen. |

Only fanotify was built; the others were rejected from libvirt's source (`qemuDomainSaveInternal`, `qemuSnapshotCreateActiveExternal`) and by reasoning.

## Decision

libvirt saves the status when a job begins, each time in a new file. A queued fanotify event holds a reference to that file, so it stays readable after the next rename.
The watcher therefore reads every version in order, however late, and has no clock. Each version has the job and the live XML, with its id.

- A version with a snapshot's job and the current id replaces the id. So does an overflow of the queue, or an incomplete file.
- If the last version has a save's job, its id is the proof, provided that it is still the current one.
- A failed save keeps the id, because its image has the header of an incomplete one, and a retry may follow at once. If another process has written the next version,
  libvirtd has died during the save, perhaps after completing the image, and the id is replaced.
- A new watcher opens its queue first and then replaces the id, so no image precedes the queue and has that id.

The queue is read by the proxy that keeps root, because it delivers the files of all domains, with their secrets.

## Cost

- One fanotify group for each domain. Linux allows a user 128, so the package raises `fs.fanotify.max_user_groups` to 8192. Without a group, the domain runs, the hook warns, and its save is refused.
- Each proxy wakes for the status changes of all domains and once a second, instead of 50 times a second.
- A stopped proxy keeps up to 16,384 replaced files in `/run`.

## A file system without a free inode

libvirt's `open()` then fails, so there is no event. The proxy calls `statvfs()` once a second, and reports a shortage as an incomplete version. It does so when the shortage
ends, or before the next event: an id that is replaced during the shortage could still get into a snapshot. This is sampling again, but a sample can only add a refusal, and only after `/run` was full.

These were rejected by reasoning, and not built:

| Option | Reason |
|---|---|
| Treat a read-only file system alike | A hook that runs in another mount namespace than libvirtd, as under a sandboxed nova-compute, may see only its own mount as read-only. Every save would be refused. |
| Probe with `O_TMPFILE` | Each probe wakes the proxies of all domains. |
| Require that the save's version has the previous version's state and reason | A snapshot leaves `running (unpaused)`, which a domain already has after any earlier pause. |
| Compare the image's modification time with the save's | The hook gets no image, and a copy has a new time. |

No event reports a failed `open()`, and the snapshot's XML equals the save's. So what remains needs a change of libvirt, or a permanent subscription to each QEMU's events.

## What remains

- A snapshot during which libvirt cannot create any status file leaves no version; libvirt only logs that. A later save then has the snapshot's id, unless the proxy has seen the cause (see below).
  The test `test_memory_snapshot_without_a_status_file_is_not_restored` is expected to fail. A file system without free blocks leaves an incomplete version, which is detected.
- A save that begins before the new id has reached the XML is refused. Its XML equals the snapshot's, so nothing can accept one and refuse the other.
