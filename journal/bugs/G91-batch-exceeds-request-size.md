# G91: with many snapshots, a restarted host never serves half of its volumes

**Found by** an independent model tester of the limits.

**Symptom.** A host with 256 volumes of 128 snapshots each was reloaded. Up to 126 guests never got a reply, and the host logged nothing.

**Cause.** `BatchingStore` combined up to 127 swaps of any size, and etcd refused the batch. All its callers repeated within the queue's backoff,
so each later batch was the same.

**Fix.** A batch also ends at 512 KiB, and a larger transaction is sent alone, so its refusal fails no other call.
Each queue logs a failed request, at most every 10 s. [G90](G90-recovery-exceeds-request-size.md) has the rejected options.

**Cost.** None below 4 KiB for each record. 256 swaps of 15 KiB take 8 requests.

**Tests.** `SplitsABatchAtTheByteLimit` and `FailsOnlyTheSwapThatExceedsTheRequestSize`. Unlike the tester's script, they do not depend on timing.
