# W47: a fence misses an unrecorded destination after a placement restart

- **Found by** an independent model tester of the fixes.
- **Symptom:** both hosts of an unprepared migration cannot reach etcd, and the placement service restarts. `host fence
  --force` of the destination succeeds, but its guest keeps writing.
- **Cause**, from reading: `VolumeCatalog::get_destination()` knew the destination only in the previous leader's memory.
- **Open.**
- **Test:** `test_fence_includes_an_unrecorded_destination_after_a_placement_restart`.
