# G86: a repeated migration reused the failed one's attachment

- **Found by** an independent model tester of the fix of [G83](G83-refused-start-cancels-a-release.md).
- **Symptom:** a destination's daemon crashed at the switchover, and the migration was repeated just as it restarted. The source's requests waited.
- **Cause:** `prepare` cancelled the pending release, and accepted the old attachment, to which the source had already released the volume.
- **Fix:** it refuses the migration while that attachment is listed, and libvirt's `release` then aborts it. The next migration succeeds.
- **Limit:** a reboot erases the pending release. The source then waits until the migration is cancelled, or for `volume abort-migration`.
- **Test:** `test_refused_start_continues_the_pending_release`. The expected failure `test_rebooted_destination_returns_the_volumes_of_a_failed_migration` shows the limit.

The remainder is part of the contract: see the [review of the limits](../contract-limits.md).
