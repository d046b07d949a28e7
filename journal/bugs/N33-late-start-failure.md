# N33: a start that fails late closes all connections

**Found by** a model's audit of the limits that the documents admit.

**Symptom.** If the new daemon of a planned restart could not listen on its address, its guests lost their disks.

**Cause.** It had taken the connections out of the descriptor that systemd keeps. After a reload, systemd never had them.

**Fix.** Every exit with an error gives the connections to the supervisor. `dev` commands no longer take that notification for readiness.

**Cost.** Guests wait for as long as the starts fail. A failed `dev restart` still closes the connections, because no process remains to hold them.

**Test.** `test_connections_outlast_starts_that_fail_late`.
