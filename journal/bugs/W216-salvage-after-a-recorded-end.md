# W216: the salvage of a copy that missed a flatten still had zeros for its inherited blocks

- **Found by** a loop of the integration tests that stops one daemon at a time for up to 0.8 s. `test_salvage_of_a_copy_that_missed_a_flatten` failed whenever its steps took more than 2 s.
- **Symptom:** as in L81, the image had zeros where the survivor's copy of the parent had data. The report did list the whole volume as outdated.
- **Cause:** the survey chose the ancestors at its `end`, which includes the sequence in etcd's record. The owner stores that when it excludes the absent member, 2 s after its failure, and at a detach. So L81's fix held only for those 2 s.
- **A wrong first guess:** that the survivor's copy of the parent was incomplete. The test failed again after it had waited for that copy.
- **Fix:** the survey chooses the ancestors at the highest sequence that a survivor stores. If that is below `end`, every chunk is outdated anyway, so a deleted parent adds no range to the report.
- **Not covered:** a survivor that has a write after the flatten, but not the flatten's, as during its catch-up. Its outdated chunks are reported, and have zeros instead of the parent's blocks.
- **Tests:** `NeedsTheAncestorsUnlessTheSurvivorsHaveTheFlatten`, and that integration test's case with a detach. Both fail without the fix.
