# G105: each restart renewed a growing volume's allowance

- **Found by** an independent model tester.
- **Symptom:** a stalled guest grew a nearly full store by 3 MiB in each restart. After 15, a volume that only overwrote waited too.
- **Cause:** the allowance was in the member's memory, and a new one was derived from the current size.
- **Fix:** the store keeps it in the replica's checkpoint. The first checkpoint of a store that has space again ends it, also for a replica without an owner.
- **Rejected:** granting only what remains of the margin. Overwrites count as growth until a checkpoint, so every replica needs a positive allowance, and each restart would grant that again.
- **Cost:** one field that 0.5.0 ignores. A crash before the first checkpoint of a nearly full store renews the allowance once.
- **Tests:** `AllowanceTest`.
