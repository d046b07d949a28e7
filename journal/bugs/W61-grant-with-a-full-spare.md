# W61: a grant counted a spare on a full store

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with four hosts and a full file system under the spare, another member's host was safe to reboot. Its reboot stalled writes.
- **Causes:** every reachable member of a detached volume counted as accepting writes. And a thin store learns that its file
  system is full only from a failed allocation, which an idle spare never attempts.
- **Fix** of the first: a member of a detached volume counts only if its store has space for a spare's writes. A maintenance
  request adds a spare in place of a member on a full store.
- **Cost:** a full copy of a detached volume stops counting 1/32 of its store's capacity early.
- **Fix** of the second: the data directory's own thread calls `statfs` every 250 ms. The result changes only the host's report, because
  a store that reuses its segments still makes progress. No member on such a store counts for a grant.
- **Limit:** a user or group quota is not visible in `statfs`.
- **Tests:** `FullSpareOfADetachedVolumeBlocksAGrant`, `test_full_file_system_of_an_idle_member_is_critical_and_blocks_a_grant`.
