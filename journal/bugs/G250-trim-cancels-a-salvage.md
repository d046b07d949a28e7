# G250: a snapshot's salvage failed while two members caught up

- **Found by** an independent model tester. Release 0.5.0 has it too.
- **Symptom:** the command failed with "the handler dropped the request".
- **Cause:** each heartbeat trims a spare and cancels its pending slices, even if the trim drops nothing. The salvage did not repeat a slice.
- **Fix:** it sends a slice up to 40 times while the error is `Unavailable` with an unknown outcome, and the member still answers (G254). Its final check still fails if a trim has dropped writes. It works with hosts of 0.5.0.
- **Not built:** omitting the cancellation after an idle trim, which would change a rule that guards a deletion. A slice that always waits longer than a heartbeat interval in the spare's copy throttle therefore still fails the command.
- **Test:** `RepeatsASliceThatATrimHasCancelled`.
