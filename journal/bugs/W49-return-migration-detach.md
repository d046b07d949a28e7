# W49: a migration back to the previous host detached the running domain's disks

**Found by** an independent model tester of the fixes. `virsh migrate` succeeded, and the guest's writes then failed. The
previous host ran 0.4.0, or its daemon did not answer. The fix of L39 had introduced this.

**Cause.** The source's hook took the earlier migration's source for a stale instance, and remembered only its host. So
it detached that host's new attachments.

**Fix.** The hook remembers each volume's stale attachment id. [W54](W54-unplugged-disk.md) replaced how it finds that id.

**Test.** `test_migration_back_to_an_unreachable_previous_host_keeps_its_attachments`.
