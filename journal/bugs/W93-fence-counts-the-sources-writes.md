# W93: `host fence` took the source's writes for the destination's

- **Found by** an independent model tester of the core. It is a gap in [L53's fix](L53-fenced-source-takes-volume-back.md).
- **Symptom:** placement could not reach a destination that had not written. The source's guest resumed during `host fence SOURCE --force`,
  which succeeded, and that guest kept writing.
- **Cause:** the command looked for an abort in the record from before its call to the destination, and for writes on the members after it.
- **Fix:** it reads the record after the members. A source writes only once its abort is recorded.
- **Cost:** one more read of etcd if the destination is silent.
- **Test:** `test_fence_does_not_take_the_sources_writes_for_the_destinations`.
