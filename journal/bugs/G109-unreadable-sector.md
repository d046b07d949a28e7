# G109: one unreadable sector failed the whole store

- **Found by** an independent model tester.
- **Symptom:** one sector returned EIO inside a read of 128 KiB, and the store failed with "16 consecutive reads".
- **Cause:** the store repeated the read as single blocks, all at once. The kernel merged those requests again, so all failed, and each counted.
- **Fix:** the repetitions run one at a time, so the intact blocks are no longer marked as damaged either. The kernel can also merge the reads of different guest requests, so reads that were in flight when a failure was counted no longer count.
- **Cost:** a dead device that only gets reads leaves service after 16 rounds of them, not 16 requests.
- **Tests:** `BitRotTest.FailedReadAcrossAGapIsRepeatedOneBlockAtATime` and `ConcurrentReadFailuresCountOnce`.
