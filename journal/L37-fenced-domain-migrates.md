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

**Remains.** A fenced instance without the metadata, such as one that 0.4.0 started, still migrates while its
replacement runs; `remora-activate` adds the metadata. A fenced domain that is saved and restored gets a detached volume: the record does not say which
attachment was the last.

**Tests.** `test_fenced_domain_does_not_migrate`; an expected failure in `tests/qemu/test_known_issues.py`.
