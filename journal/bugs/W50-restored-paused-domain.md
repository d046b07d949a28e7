# W50: a domain that was restored paused could not migrate

**Found by** an independent model tester of the fixes. After `virsh suspend`, `managedsave` and `start`, a migration was
refused with "was fenced". The fix of L37 had introduced this.

**Cause.** libvirt 9.0 leaves such a domain in `paused (migrating)`. The hook took that for an unfinished migration, so
the metadata kept the attachment ids from before the save.

**Fix.** That state ends the wait if the domain already owns all its volumes.

**Cost.** One listing per volume in the background, for each incoming migration or restore.

**Test.** `test_domain_that_was_restored_paused_migrates`.
