# W87 (open): `volume list` is outdated just after a recovery

- **Found by** an independent model tester of the fixes. Version 0.4.0 has it too.
- **Symptom:** for under 0.1 s after `metadata recover` had returned, the list omitted a recovered volume.
- **Probable cause:** the leader answers from the previous generation's cache until it notices the new one. No fix was attempted.
- **Test:** `test_volume_list_is_current_when_the_recovery_returns` is an expected failure that depends on timing.
