# W99: another domain's start splits a pending release

- **Found by** an independent model tester of the fix of [G83](G83-refused-start-cancels-a-release.md).
- **Symptom:** a destination wrote to one of two volumes, and exited with a pending release. Another domain, which named only that volume,
  failed to start there. The other volume returned to the source, whose memory was stale.
- **Cause:** the start's claim takes the written volume out of the pending release, which then sees no write.
- **Rejected without code:** refusing another domain's claim, which would last until a reboot if the background process has died. Listing the
  claimed volume too is not enough, because the other release can detach it first.
- **Test:** `test_start_of_another_domain_does_not_split_a_pending_release` is an expected failure.

**Later.** The first write now makes every volume refuse an abort: see [the design](../one-writing-instance.md).

**More tests:** `test_resumed_source_waits_for_a_volume_that_has_switched_over`.
