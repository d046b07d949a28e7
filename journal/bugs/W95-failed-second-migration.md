# W95: a failed second migration detached the running source

- **Found by** an independent model tester of clients. Version 0.4.0 does not have it.
- **Symptom:** a domain had migrated before. Its next destination exited just after the switchover, without a write. The hook detached
  the volumes, so the resumed guest got errors.
- **Cause:** etcd had committed the handover, and the destination had no reply yet. It compared its sequence with the stored record's
  release, which was the earlier migration's, and reported that it had written.
- **Fix:** it uses the record that includes its handover. So do the two checks of a repeated `volume attach`.
- **Test:** `test_second_migration_fails_before_its_handover_is_confirmed`.
