# W39: a command during the pre-copy made a migration lose its disk

**Found by** an independent model tester of clients. After `volume abort-migration`, or `prepare-migration` to a third
host, `virsh migrate` succeeded and the volume was detached.

**Cause.** Only the owner's domain was protected. These commands ended the attachment of the destination's.

**Fix.** Both first ask the destination, and fail if its domain's QEMU runs.

**Cost.** One more call if the preparation names a domain. A destination that does not answer within 2 s loses its
preparation as before, since the VM could otherwise not leave its source.

**Test.** `test_commands_keep_the_preparation_of_a_migrating_domain`.
