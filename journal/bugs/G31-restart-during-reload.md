# G31: a planned restart just after a reload closes all connections

**Found by** an independent model tester of recorded histories.

**Symptom.** SIGTERM within 40 ms of SIGHUP closed the guests' connections in 11 of 20 attempts.

**Cause.** `exec()` resets signal handlers, so SIGTERM ended the only process that held the connections. Also, any signal
during a stop skipped its remaining steps.

**Fix.** The signals are blocked in every thread and read from a `signalfd`, so they stay pending across `exec()`. SIGTERM turns
a reload into a stop. Only a second SIGTERM skips steps.

**Cost.** A SIGHUP during `exec()` causes another reload.

**Test.** `test_restart_during_a_reload_keeps_connections`.
