# W55: `volume abort-migration` took an unwritten disk from a migrated domain

**Found by** an independent model tester of clients. The command undid a migration that had completed long before.

**Cause.** The check of W39 asked only a prepared destination.

**Fix.** After the switchover, the abort is refused if the owner reports the domain's QEMU. Without a report from the owner, it
is refused unless the source reports a VM.

**Cost.** One listing for such an abort.

**Test.** `test_abort_keeps_the_volume_of_a_migrated_domain`.
