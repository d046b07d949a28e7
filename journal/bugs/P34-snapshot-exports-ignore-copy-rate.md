# P34: exports of clones and snapshots, and streams, ignored the copy rate

- **Found by** an independent model tester.
- **Symptom:** they read at the devices' full speed, whatever `copy_rate_max` said.
- **Cause:** they used the guests' reader, whose requests bypass the store's throttle and have a guest's priority.
- **Fix:** such a request names a copy purpose. The member passes it through its `CopyThrottle`, reads at background priority, and refunds the blocks
  without data. The connection is of the copies' traffic class. A salvage reads its parent as a repair, like its own blocks.
- **Cost:** they now yield to guests and repairs, like any export. Members of 0.5.0 still serve them unthrottled.
- **Result:** at 4 MiB/s for each of three stores, `snapshot send` of 64 MiB took 0.13 s before and 5.3 s after. At the default rates, 512 MiB took 0.7 to 0.9 s before and
  1.1 to 1.3 s after, and 5,000 scattered blocks 0.13 to 0.16 s and 0.20 to 0.26 s (three alternating runs, on tmpfs and four cores of a shared machine).
- **Test:** `ReadsOfACopyObeyTheCopyRate`.
