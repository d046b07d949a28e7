# W64: a block that was lost on all copies was reported as a catch-up

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `status` said that all three hosts were catching up, for which the documented remedy is to wait.
- **Cause:** hosts report damaged and unconfirmed replicas in one list, and both had that text.
- **Fix:** if no online copy can be a source, the condition and the wait reason say so, and name `volume verify`.
- **Cost:** the reason also appears briefly after a restart of all members.
- **Test:** `DamageOnEveryCopyIsNoCatchUp`.
