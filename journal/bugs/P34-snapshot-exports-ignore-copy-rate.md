# P34: exports of clones and snapshots, and streams, ignored the copy rate

- **Found by** an independent model tester.
- **Symptom:** they read at the devices' full speed, whatever `copy_rate_max` said.
- **Cause:** they used the guests' reader, whose requests bypass the store's throttle and have a guest's priority.
- **Fix:** such a request names a copy purpose. The member passes it through its `CopyThrottle`, reads at background priority, and refunds the blocks
  without data. The connection is of the copies' traffic class. A salvage reads its parent as a repair, like its own blocks.
- **Cost:** they now yield to guests and repairs, like any export. Members of 0.5.0 still serve them unthrottled.
- **Test:** `ReadsOfACopyObeyTheCopyRate`.
