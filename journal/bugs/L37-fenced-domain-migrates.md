# L37: `virsh migrate` gave a fenced domain its volume

**Found by** an independent model tester of clients. A fenced instance was migrated, and then overwrote its
replacement's data. A running replacement lost its disk.

**Cause.** The destination's hook prepared a migration from whichever host owned the volume, and took a detached volume
for a start. libvirt does not tell it the sender, and both instances have the same UUID.

**Fix.** `started` refuses an incoming migration whose volumes no other host had. For an attached volume, each instance
names its attachments in its live XML's metadata, and `prepare` compares them with the owner's. A hook cannot call
libvirt, so a background process writes that metadata with `virsh`.

**Cost.** It polls libvirt four times a second until the start or migration has ended. For that long, a proxy keeps root
to run two fixed `virsh` commands. The first version parsed the domain's XML as root; a model reviewer found that.

**A saved state.** A fenced domain that was saved and restored also got its detached volume. The record now names the last
attachment that wrote, and the metadata names the one before the instance's own. The hook's `restore` accepts only those two,
which also refuses a second restore of a state that has written since. Comparing with the last attachment would refuse the
retry of a failed restore, and a restore after an export. `migrate` and `restore` remove the earlier instance's values from
the XML, because a save can precede the background process.

**No fix is possible** for an instance without the metadata, because libvirt gives the hook nothing else that differs between
two instances. That is a state that 0.4.0 saved, a domain that 0.4.0 started until `remora-activate` has run, and one that is
saved before its background process has finished.

**Tests.** Those marked L37 in `tests/qemu/test_libvirt_instances.py`, `record_changes_test.cc` and `libvirt_xml_test.cc`.

**Corrections**, found by an independent model tester of the fix. A recovery raises the epoch of a detached volume, which
counted as a running takeover, so no saved domain could be restored. A fence counted as the last writer, so a current
state was refused; the record now keeps the displaced attachment. A host of 0.4.0 records no writer, which stays open.
Refusing whenever such a host has advanced `last_end` was rejected: the writer may be the saved domain itself, whose state would be lost.
Both open cases are expected failures in `tests/qemu/test_known_issues.py`.

A recreated volume has no last writer, which matched the state of a domain that was its predecessor's first. `restore` now refuses
a volume that was never attached.

`restore` attaches nothing, so another host could attach, write and detach before `prepare` had attached, which can take 90 s at a
boot. `restore` now leaves the writers that it accepted in a file, and `prepare` checks them after its attach. If libvirt fails between
the two hooks and another host writes, the next start on this host is refused once.

An independent model tester of clients found that an abort returns a volume to the previous writer's own attachment, so a saved
destination was restored over that source's later writes. The record now also has the last write's sequence, which
`previous_writer_id` includes.

**Later.** A restore without metadata is now refused, and a migration needs the owner's monitor: see [the design](../one-writing-instance.md).

**More tests:** `test_restore_fails_after_a_write_between_its_hooks`, `test_fenced_domain_does_not_migrate`,
`test_saved_domain_is_restored_after_a_metadata_recovery`, `test_fenced_domain_is_not_restored_over_newer_data`,
`test_saved_domain_is_not_restored_on_a_recreated_volume`, `test_saved_destination_is_not_restored_after_its_source_has_written_again`,
`test_saved_domain_is_restored_until_another_instance_has_written`, `test_saved_domain_is_restored_with_its_exported_volumes`.

**More tests:** `RemovalsOfMetadataChangeNothingElse`, `ReleaseWithoutAWriteKeepsTheLastWriter`, `TakeoverRecordsTheLastWriter`.
