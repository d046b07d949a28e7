# L72: a host forgot a rollback whose freeze it could not write

- **Found by** the simulator, seed 6706, which is its only test.
- **Symptom:** a host saw etcd's revision decrease, used that etcd again 5 ms later, and later claimed an outdated record.
- **Cause:** its write of the freeze failed. It relied on the next request to notice the loss again, but other writers had advanced the revision.
- **Fix:** it repeats the write until etcd answers. The write is conditional on the generation key, so it cannot undo a recovery.
- **Limit:** the host can use the outdated metadata until the repetition succeeds, like the hosts of L19.

In 0.5.0 the witnesses refuse an outdated record in that interval: see [the proof by members](../proof-by-members.md).

A later [review of the limits](../contract-limits.md) refuted this limit, and describes the fix.

**More tests:** `RefusesARolledBackEtcdBeforeTheFreezeIsWritten`.
