# P24: a hung source stopped a fill for 60 s

- **Found by** an independent model tester.
- **Symptom:** the device of one of three sources hung, and a copy of 8 s took 61 to 66 s.
- **Cause:** the owner removed the source from the fill order, but the slices that waited for it kept their chunks until their timeout. Its daemon still answered keepalives.
- **Fix:** an order that has sources fails the requests to all others, and they continue at the next source. An empty order cancels nothing, because a new owner sends one before it has its members' reports.
- **Test:** `FillTest.SlicesOfAHungSourceMoveOnceTheOrderOmitsIt`.
