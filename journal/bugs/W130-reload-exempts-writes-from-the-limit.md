# W130: a reload exempts the writes in flight from the I/O limit (open)

- **Found by** two independent model testers: 1,313 writes in 8 s at 100 IOPS, with 512 in flight and one reload.
- **Cause:** writes pass the limit without a charge until the attachment serves, because it must have all repeated writes by then.
- **A fix that was reverted:** commit 6b7a51d6 charged them. But a reloaded former owner never serves, so the writes that it rejected were charged without a bound.
  An independent model tester sent such writes for 3 s, and the debt after `abort-migration` was 33 minutes.
- **What to try next:** charge such a write when it succeeds.
