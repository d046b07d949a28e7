# W44: one `volume migrate` applied twice and undid an abort

**Found by** an independent model tester of the core, with a leader that hung after it had forwarded the switchover.

**Cause.** After 5 s of silence the command sent its request to the next leader, as a new one.

**Fix.** `attach`, `prepare-migration` and `migrate` resend a request only if its connection fails within 1 s, which is
less than an election takes. Otherwise they fail, and say that it may have been applied.

**Cost.** The caller must repeat a command that a hanging leader had received.

**Test.** `test_migration_is_not_resent_after_its_leader_has_hung`.
