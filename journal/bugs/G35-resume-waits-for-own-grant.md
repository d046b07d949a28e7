# G35: `host patch --resume` waited for its own grant

- **Found by** an independent model tester of the guards.
- **Symptom:** a resumed cycle hung if two hosts of its batch had come to share a volume.
- **Cause:** the new plan split the batch, and its first part could lack the host that already had a grant.
- **Fix:** the started hosts with a grant form the first batch.
- **Cost:** a resumed batch may take two.
- **Test:** `test_resumption_starts_with_the_host_that_has_a_grant`.
