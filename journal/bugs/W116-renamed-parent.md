# W116: a clone could not be exported once a recovery had renamed its parent

- **Found by** an independent model tester.
- **Symptom:** the guest read every block, but `volume export` said that an ancestor no longer existed.
- **Cause:** exports, streams and salvages looked an ancestor up by the name in the lineage, which never changes. Hosts use its id.
- **Fix:** their shared reader sends the id too, and the placement service prefers it. A service of 0.5.0 ignores the new field.
- **Open:** `volume show` still prints the parent's former name.
- **Test:** `test_clone_is_exported_after_a_recovery_has_renamed_its_parent`.
