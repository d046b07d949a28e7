# G22: a new connection waited in a full cluster

**Found by** an independent model tester of the store. A client was killed while its writes waited for space, and the next
one could neither read nor discard.

**Cause.** All requests wait for a closed connection's writes, including those without a sequence.

**Fix.** Both frontends call `abandon_write()` for each such write. While no three hosts have space, its parts without a
sequence fail at the next heartbeat or commit. They never take effect later, so the order between connections holds.

**Cost.** An NBD client that sends `NBD_CMD_DISC` and waits gets `ENOSPC` for these writes.

**Test.** `test_new_connection_reads_and_discards_in_a_full_cluster`, through NBD only.
