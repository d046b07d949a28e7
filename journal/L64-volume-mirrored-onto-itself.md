# L64: a storage migration mirrors an NBD volume onto itself

**Found by** an independent model tester of clients. A domain with a local disk and an NBD volume was migrated with
`--copy-storage-all`. The migration failed, the guest lost the volume, and one acknowledged sector had older data. Version 0.4.0 has it too.

**Cause.** libvirt mirrors every writable disk that is not shareable. The mirror writes through the destination's QEMU, so remora takes
its first write for the guest's and switches over. That write has data which the source's guest may have overwritten since.

**Open.** The manual requires `--migrate-disks`.

**Failed attempt.** The manual's disk got `<shareable/>`, which libvirt skips. An independent model tester of that fix found that an intended
storage migration then succeeded without a copy, and left the guest on an empty disk. No hook sees that if the target is a file. The element also
prevents external snapshots. It was removed again.

These designs were rejected without code:

- The hook cannot add that element for one migration, because libvirt refuses a migration that changes it.
- libvirt's private status file should show the job's flags, but not the disks. A refusal would also stop a correct `--migrate-disks`.
- The source could cancel the preparation when QEMU asks for the block status, as a mirror does. So does a disk with `copy_on_read`,
  whose guest would lose its volume in every migration. A mirror that first zeroes its target does not ask in time.
- A new device alias in each migration would hide the destination's export from the mirror. It would change a name that management
  programs use, and break a storage migration whose XML omits the alias.

**Test.** `test_storage_migration_does_not_mirror_a_volume_onto_itself`, an expected failure without `--migrate-disks`.
