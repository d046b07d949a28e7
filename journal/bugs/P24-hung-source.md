# P24: a hung source stopped a fill for 60 s

- **Found by** an independent model tester.
- **Symptom:** the device of one of three sources hung, and a copy of 8 s took 61 to 66 s.
- **Cause:** the slices that waited for it kept their chunks until their timeout. Its daemon still answered keepalives.
- **Fix:** a request continues at the next source if the fill order omits its own, or if that has answered no slice for 5 s. This time doubles for each pass, because a slow source still serves the cancelled requests. An empty order cancels nothing, because a new owner sends one before it has its members' reports.
- **Failed attempt:** following only the order, as the report proposed, left the original case at 63 s. Its guest does not write, so a heartbeat needs no device request.
- **Tests:** `FillTest.SlicesOfAHungSourceMoveOnceTheOrderOmitsIt` and `SlicesOfASilentSourceMoveAlthoughTheOrderListsIt`.

## P64: the same with the only preferred source

- **Found by** an independent model tester.
- **Symptom:** a repair stayed at one durable copy for 60 s when the device of its only remote source hung.
- **Cause:** silence cancelled a slice only while another source was known to be fast. The owner's copy is not preferred, so it had never been measured.
- **Fix:** a source that is not preferred counts as fast until its first request. Counting every untried source cancelled the only slice of two busy ones.
- **Test:** `FillTest.SlicesOfTheOnlyPreferredSourceMoveIfItIsSilent`, which fails with the fix reverted.
