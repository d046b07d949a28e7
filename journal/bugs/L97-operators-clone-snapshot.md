# L97: the collection deleted an operator's snapshot named `clone-*`

- **Found by** an independent model tester of OpenStack, by reading.
- **Symptom:** such a snapshot of a Cinder volume disappeared after an hour.
- **Cause:** the prefix alone identified the snapshots that the driver takes to clone a volume.
- **Fix:** the name must also contain a UUID, as that of the driver's clone does.

**Tests:** `test_only_the_drivers_clone_sources_expire`.
