# L81, L82: the salvage of a clone had zeros for its inherited blocks

- **Found by** two independent model testers.
- **Symptom:** the image had zeros where the parent had data, and the report listed no range. L81 needs survivors that missed a flatten; L82 is any `salvage --lost-writes` of a clone.
- **Cause:** the copy chose the ancestors itself, from a record that did not describe the survivors: etcd's at its last sequence (L81), or a new one without the lineage (L82).
- **Fix:** the survey, which knows the survivors' end, also states their ancestors, and the copy only uses those. If one no longer exists, the parent's chunks are reported as outdated.
- **A wrong first idea:** both reports proposed the ancestors at the survey's end for lost writes too. But a later epoch reuses the lost sequences, so a flatten can
  end below the lost writes without being in their replica. Lost writes therefore always take all ancestors, which is harmless to a flat replica: it has written every block for which they have data.
- **Cost:** lost writes of a clone that was flattened long ago, and whose parent is deleted, are now reported as outdated although they are right.
- **Tests:** `NeedsTheAncestorsUnlessTheSurvivorsHaveTheFlatten`, `LostWritesNeedTheAncestorsAlthoughALaterEpochHasFlattenedTheClone`, `test_salvage_of_a_copy_that_missed_a_flatten`.
