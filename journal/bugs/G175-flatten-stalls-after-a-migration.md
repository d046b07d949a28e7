# G175: a flatten never finished after a migration

- **Found by** the simulator, with seed 28962.
- **Symptom:** a clone migrated just before its flatten ended, and stayed "flattening" for as long as that owner served. Its parent stayed protected. No data was affected.
- **Cause:** the source had recorded `flattened_sequence`, but the destination served from an earlier record and started to list the inherited blocks. When it adopted the current record, `CloneReader::remove_parent` restarted the running reads but dropped the listing, so the flattener never cleared `is_flattening`. Version 0.5.0 has the same code.
- **Fix:** `remove_parent` fails the running listings. The flattener then finds no ancestors, and records the end.
- **Tests:** `CloneReaderTest.RemovalOfTheParentEndsAListingThatWaitsForIt` and `CloneReaderTest.RemovalOfTheParentEndsAListingThatWaitsForTheMembersOnce`.
