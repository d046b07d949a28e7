# G65: `host patch --state FILE` failed for a name without a directory

**Found by** an independent model tester of the operator's tools. `--state cycle.json` ended with `cannot access ''`.

**Cause.** `create_file()` created the parent directory, which is an error for an empty path.

**Fix.** It does so only if the path names one.

**Test.** `test_state_file_may_be_in_the_working_directory`.
