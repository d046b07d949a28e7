# G63: a recovery required hosts that were removed after an earlier one

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after `metadata recover` and `host remove`, the next recovery asked for the removed host, even with a current
  backup. Named with `--lost`, it counted as absent, which could make volumes unproven.
- **Cause:** hosts publish `orders/HOST/address` while the metadata is frozen, so the key can outlast the recovery.
  `host remove` kept it, and a recovery requires each host that has one.
- **Fix:** `host remove` deletes the key together with the host's record.
- **Cost:** none.
- **Limit:** the key of a host that 0.4.0 has removed stays. The next recovery needs `--lost` for it, and deletes the key.
- **Test:** `test_host_removed_after_a_recovery_is_not_required_by_the_next`.
