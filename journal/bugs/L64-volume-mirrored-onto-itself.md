# L64: a storage migration mirrors an NBD volume onto itself

**Found by** an independent model tester of clients. A domain with a local disk and an NBD volume was migrated with
`--copy-storage-all`. The migration failed, the guest lost the volume, and one acknowledged sector had older data. Version 0.4.0 has it too.

**Cause.** libvirt mirrors every writable disk that is not shareable. The mirror writes through the destination's QEMU, so remora takes
its first write for the guest's and switches over. That write has data which the source's guest may have overwritten since.

**Fix.** No hook learns which disks are mirrored, but a write that arrives before the destination's CPUs start is not the guest's.
libvirt's status file has the migration's flags at `started`, and libvirt saves the end of the phase `prepare` before it starts the CPUs.

1. If a migration with prepared NBD volumes copies storage, `started` leaves a background process that reads a FIFO beside each socket.
2. While that FIFO has a reader, the daemon delays the volume's first mutation, and reports it there.
3. The process exits once the domain has arrived. At a write in the phase `prepare`, it logs the reason and kills QEMU, and the
   daemon drops the write. No volume has switched over.

libvirt ignores some failures to save that file, so after 2 s `virsh domstate` confirms the phase. If every save fails, libvirt itself
fails the migration.

**Corrections,** found by independent model testers of the fix.

- A correct migration hung if a volume held a qcow2 image with a checkpoint, whose header QEMU writes before it starts the CPUs. A write that
  first appears after the phase `prepare` now proceeds if the domain is still migrating 2 s later. Such a guest pauses for those 2 s.
- A daemon that was reloaded after the switchover executed the delayed write. Every export now checks the FIFO at its first mutation.
- A daemon that stalled until QEMU had exited switched over for the mirror's write. A prepared destination now drops a first write whose connection is closed.

**Cost.** After a correct storage migration, the guest's first write waits until libvirt has saved the state `running`: at most 2.8 ms in
16 migrations on a loaded machine. Any other attachment costs one `access` call at its first write.
The hook's root process also reads the status file and appends to QEMU's log.

**Limits.** There is no check if the destination runs 0.4.0, if the background process is killed, or if another libvirt version changes
the status file. The log always has the reason, but a race in libvirt decides whether `virsh migrate` prints it: it did in 15 of 19 refusals
on a loaded machine, and printed `migration of disk vdb failed` in the others.

**Failed attempt.** The manual's disk got `<shareable/>`, which libvirt skips. An independent model tester of that fix found that an intended
storage migration then succeeded without a copy, and left the guest on an empty disk. No hook sees that if the target is a file. The element also
prevents external snapshots. It was removed again.

These designs were rejected without code:

- The hook cannot add that element for one migration, because libvirt refuses a migration that changes it.
- A refusal by the job's flags alone would also stop a correct `--migrate-disks`.
- `started` could list the exports of QEMU's NBD server, which exist by then. With `--tls` that needs a client certificate. The hook is not told
  the server's address either, and a connection to QEMU's migration socket would break a correct migration.
- The source could cancel the preparation when QEMU asks for the block status, as a mirror does. So does a disk with `copy_on_read`,
  whose guest would lose its volume in every migration. A mirror that first zeroes its target does not ask in time.
- A new device alias in each migration would hide the destination's export from the mirror. It would change a name that management
  programs use, and break a storage migration whose XML omits the alias.

**Tests.** `test_libvirt_mirror.py`, `DelayedFirstWriteTest` and `DomainStatusTest`.

**Later.** A killed watcher no longer admits the write: see [the design](../one-writing-instance.md).

**More tests:** `test_stalled_destination_drops_the_first_write_of_an_exited_client`.
