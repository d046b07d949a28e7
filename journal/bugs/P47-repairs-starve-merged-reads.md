# P47: a critical repair limited a guest's merged reads to 10 a second

- **Found by** an independent model tester.
- **Symptom:** with no complete copy left and a repair at its rate, reads that needed two members ran at 10 a second, with a p50 of 1.6 s at depth 16.
- **Cause:** their slices waited in the source's copy throttle as ordinary repairs. Reads are merged when no copy is complete, which is when that volume's repairs are
  critical, and a lower queue then gets one slice in 100 ms.
- **Fix:** the slice of a guest's read, of a volume or a snapshot, is marked. It bypasses the throttle and has a guest's priority, like any other read.
  Marking it critical would still have queued it behind 32 slices of each fill.
- **Result:** 14,000 and 18,000 reads a second in the same case (two runs, on tmpfs and four cores of a shared machine).
- **Cost:** such reads now compete with repairs for the device. Members of 0.5.0 still throttle them.
- **Test:** `SliceOfAGuestsReadOvertakesCriticalRepairs`.
