# W16: a grant or a removal missed a migration to that host

- **Found by** independent model testers of the operator's tools and of the guards.
- **Symptom:** with the destination paused briefly, `volume migrate` and `host maintenance` or `host remove` both
  succeeded.
- **Cause:** a migration was checked before its call to the host, and known only after the reply.
- **Fix:** `ArrivalTracker` lists each attach, preparation, switchover and abort from its check until its success, or
  until its deadline after a failure. Grants, removals and the completion of drains wait for those. A retiring host
  receives no guest.
- **Cost:** after a failed command they wait for up to 4.5 s.
- **Test:** `MaintenanceTest.MigrationInFlightBlocksAGrantAndARemoval` and `RetiringHostReceivesNoGuest`.

**More tests:** `AttachBlocksAGrantUntilItsDeadlineEvenAfterItsCallHasFailed`.
