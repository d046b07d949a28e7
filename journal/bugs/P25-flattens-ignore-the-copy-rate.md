# P25: flattens and rollbacks ignored the copy rate

- **Found by** an independent model tester.
- **Symptom:** twelve flattens on a device of 40 MiB/s took a neighbour's median write from 2 to 400 ms, also after `copies pause`.
- **Cause:** they write through the volume's stream, which no throttle sees.
- **Fix:** each host [paces them](../copy-control-by-cause.md#flattens-and-rollbacks) like a store's fills, and their commits no longer count as guests'. The median was 4 and 10 ms in two runs. Single writes still took 0.5 s, when the rate overshot.
- **Cost:** a flatten waits while copies are paused, and both obey `copy_rate_max` and the operator's limit. A rollback counts as a repair, so no pause stops it.
- **Tests:** `test_flatten_waits_while_copies_are_paused_but_a_rollback_does_not` and `test_rollback_obeys_the_copy_rate`.
