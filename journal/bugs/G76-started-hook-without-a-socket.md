# G76: a stop or reload of the destination's daemon failed a migration in the `started` hook

**Found by** an independent model tester of clients. `virsh migrate` failed with `cannot access '.../vhost-user'`. The source kept running.

**Cause.** The hook resolved the socket's path and read its owner to create a FIFO beside it. A stopping daemon removes its sockets.

**Fix.** The hook reads the link, and takes the directory's owner if the socket is missing.

**Test.** `test_migration_succeeds_if_the_destination_stops_before_the_started_hook`.
