# G68: on XFS, a store stayed out of service after a crash during its write-out

**Found by** an independent model tester of the operator's tools. The next start refused the capacity as too large for the free space.

**Cause.** The daemon unlinked `log.partial` and measured the free space at once. XFS frees an unlinked file's blocks in the background.

**Fix.** It truncates the file first, also when a stop cancels the write-out. A file with a second link is the complete log, and is only unlinked.

**Limit.** The space of a file that an operator deletes just before a start may still be missed. The next start finds it.

**Tests.** `test_space_of_an_interrupted_preallocation_is_available_at_once`, `test_partial_file_that_is_a_link_to_the_log_keeps_the_data`.
