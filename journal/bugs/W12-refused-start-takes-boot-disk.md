# W12: a refused `virsh start` gave the running domain I/O errors

**Found by** an independent model tester of guests, with a start right after `virsh migrate --offline`.

**Cause.** `prepare` took that start for a live migration. `started` refused it, but libvirt starts the CPUs first, and the
firmware's ring had already switched the volume over.

**Fix.** An offline migration writes the domain's definition after its `migrate` hook, and a live one runs `prepare`
first. So `prepare` ignores a mark that is older than the definition's file, and refuses before QEMU exists. The check
in `started` stays for a libvirt with another directory.

**Cost.** None.

**Test.** `test_start_after_an_offline_migration_is_refused_before_qemu_runs`.

**More tests:** `test_old_mark_does_not_apply_to_a_definition_with_metadata`.
