# G84: a rolled-back store was never formatted after a loss of etcd

- **Found by** an independent model tester of the operator's tools. A regression of L49, which 0.4.0 does not have.
- **Symptom:** a host detected a rollback and restarted after etcd had lost its data. After any number of recoveries, the store was
  "kept because the last `remora metadata recover` has not seen it". On three hosts, `status` also advised to bring back a host that was up.
- **Cause:** without a watermark, `check_volumes_are_listed` used the label's generation, which only a store in service renews.
- **Fix:** the volumes count as listed if a recovery's seal has raised every replica's promise to the current generation since the daemon
  opened the store. The format still needs the cluster id, proven records and answering copies. The advice names rolled-back stores.
- **Failed attempt:** trusting promises from before the boot. A second recovery that sees none of the first one's hosts repeats its
  generation and omits the volume. The store was then formatted while no other copy answered.
- **Cost:** a daemon restart between the recovery and the format needs another recovery. On three hosts, an attached volume still needs
  `--accept-unproven` (see L49), but the store no longer needs `discard-store --force`.
- **Tests:** `test_rolled_back_store_is_formatted_after_a_recovery`, and for the failed attempt
  `test_rolled_back_store_is_kept_if_a_recovery_without_it_repeats_the_generation`.
