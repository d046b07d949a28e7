# W44: one `volume migrate` applied twice and undid an abort

**Found by** an independent model tester of the core, with a leader that hung after it had forwarded the switchover.

**Cause.** After 5 s of silence the command sent its request to the next leader, as a new one.

**Fix.** `attach`, `prepare-migration` and `migrate` resend a request only if its connection fails within 1 s, which is
less than an election takes. Otherwise they fail, and say that it may have been applied.

**Cost.** The caller must repeat a command that a hanging leader had received.

**Test.** `test_migration_is_not_resent_after_its_leader_has_hung`.

**Second fix,** from a model tester's lead. `host drain`, `undrain`, `maintenance` and `remove`, `volume limit` and `copies` had the same
defect: with the reply lost, the resent request undid a later command. They now follow the same rule, at the same cost. A waiting
command's polls change nothing, and are still resent. So are a patch cycle's requests, which change only its own grants and drains.
Test: `test_command_is_not_resent_after_its_reply_is_lost`.

**Third fix,** found by an independent model tester of the second. If etcd failed after the leader had recorded a `host maintenance`,
the leader replied kUnavailable, and the resent request undid a later `--end`. It now replies "not ready", so the client polls
(`RecordedMaintenanceRequestDoesNotFailAsUnavailable`). The second fix also made that command fail if placement restarted during its
first request. It now continues if a poll finds the request recorded (`MaintenanceContinuesWithPollsAfterALostReply`). With
`--max-downtime` it still fails, because a poll does not show whether that value was recorded.

**Fourth fix,** from reading. A request was still resent if its own etcd transaction failed with an unknown outcome, or the read after an attempt
on a host. The leader now adds "may have been applied" to that error, and the client then does not resend. The code stays kUnavailable, so a patch
cycle still retries. A leader or a client of 0.4.0 behaves as before. The cost is that such a command fails if etcd fails at that moment.
Tests: `LeaderPartitionTest.*ReportsAnUnknownOutcome` and `RequestIsNotResentIfTheLeaderReportsAnUnknownOutcome`.

**Expected failure.** `test_previous_client_does_not_resend_a_command_after_a_lost_reply` uses a client of 0.4.0. No test covers a leader of 0.4.0.

**Since [wire format 3](../wire-format-3.md),** no program of 0.4.0 joins a cluster, and the tests that ran one are deleted.

**More tests:** `CommandWhoseTransactionLosesItsReplyReportsAnUnknownOutcome`,
`MigrationWhoseDestinationAndRereadFailReportsAnUnknownOutcome`.
