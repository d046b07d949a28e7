# W130: a reload exempts the writes in flight from the I/O limit

- **Found by** two independent model testers: 1,313 writes in 8 s at 100 IOPS, with 512 in flight and one reload.
- **Cause:** writes passed the limit without a charge until the attachment served, because it must have all repeated writes by then.
- **A fix that was reverted:** commit 6b7a51d6 charged them on arrival. But a reloaded former owner never serves, so the writes that it rejected were charged without a bound.
  An independent model tester sent such writes for 3 s, and the debt after `abort-migration` was 33 minutes.
- **Fix:** such a request is charged when it succeeds. Only those in flight at the start can, so the debt is at most one queue, for which the last of
  them would have waited anyway. The same holds for reads, and for the first writes on a migration's destination.
- **Tests:** `WritesBeforeTheStartPassAtOnceAndDelayLaterOnes`, `RejectedWritesBeforeTheStartAreNotCharged`, `test_reload_does_not_exempt_writes_from_the_io_limit`.
