# G84: a rolled-back store is never formatted after a loss of etcd

- **Found by** an independent model tester of the operator's tools. A regression of L49, which 0.4.0 does not have.
- **Symptom:** a host detects a rollback and restarts after etcd has lost its data. After any number of recoveries, the store is
  "kept because the last `remora metadata recover` has not seen it". No data is lost. The store needs `discard-store --force`.
- **Cause:** without a watermark, `check_volumes_are_listed` uses the label's generation, which only a store in service renews.
- **Fixed part:** on three hosts, `status` advised to bring back a host that was up. The advice now names rolled-back stores.
- **First failed attempt:** trusting the generation of the replicas' promises. A second recovery that sees none of the first one's hosts
  repeats its generation and omits the volume. The store was then formatted while no other copy answered.
- **Second failed attempt, reverted:** trusting only promises that were raised since the daemon opened the store. An independent model
  tester of the fixes paused the host during the second recovery, with the same result. A promise has the generation's number, but not
  its id, so it cannot show which recovery sealed the store. A fix needs that id in the seal.
- **Tests:** `test_rolled_back_store_is_formatted_after_a_recovery` is an expected failure. For the failed attempts,
  `test_rolled_back_store_is_kept_if_a_recovery_without_it_repeats_the_generation`, with `kill` and `pause`.

Fixed in 0.5.0 by [recorded deletions and generations](../recorded-deletions-and-generations.md).
