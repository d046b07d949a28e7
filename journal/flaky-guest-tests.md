# Races in the tests with real guests

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `test_added_volume_migrates_at_once_and_is_removed` | It called the guest agent right after each migration. libvirt waits only 5 s for the first reply on a connection. | It fails if QEMU stalls for 8 s after the migration. | It calls `wait_for_agent()`, as the other tests do. |
| The PostgreSQL tests | They forbid any `ERROR` in the server's log. The server logs one when it cancels an autovacuum task whose lock delays `pg_amcheck` or pgbench's setup for 1 s. | `verify_storage()` fails if it starts during a slow autovacuum. | That one message is allowed. |
| `test_nbd_domain_pauses_at_a_crash_and_keeps_its_writes` | The agent had 2 s to answer before the guest's read paused the domain. | From reading. | The guest reads in a loop that starts before the crash. |
