# W44: one `volume migrate` applied twice and undid an abort

**Found by** an independent model tester of the core, with a leader that hung after it had forwarded the switchover.

**Cause.** After 5 s of silence the command sent its request to the next leader, as a new one.

**Fix.** `attach`, `prepare-migration` and `migrate` resend a request only if its connection fails within 1 s, which is
less than an election takes. Otherwise they fail, and say that it may have been applied.

**Cost.** The caller must repeat a command that a hanging leader had received.

**Test.** `test_migration_is_not_resent_after_its_leader_has_hung`.

**Second fix,** from a tester's lead. `host drain`, `undrain`, `maintenance` and `remove`, `volume limit` and `copies` had the same
defect: with the reply lost, the resent request undid a later command. They now follow the same rule, at the same cost. A waiting
command's polls change nothing, and are still resent. So are a patch cycle's requests, which change only its own grants and drains.
Test: `test_command_is_not_resent_after_its_reply_is_lost`.
