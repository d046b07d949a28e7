# G50: a salvage was impossible if only the owner's host survived

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `volume salvage` asked for a detach, which an owner with fewer than three members refuses.
- **Cause:** any owner of an opened epoch counted as serving.
- **Fix:** a salvage, and a forced deletion after one, ignore an owner that reports itself as stalled. Both are still
  refused while three hosts may accept its writes.
- **Cost:** none.
- **Test:** `test_volume_is_salvaged_if_only_its_owner_survives`.
