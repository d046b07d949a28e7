# G228: a probe failed although it had reached every member

- **Found by** the integration suite, in one of five runs of `test_accepted_volume_keeps_one_history_when_the_absent_hosts_return`.
- **Symptom:** after `metadata recover --accept-unproven`, `attach --force` took 10 s, and failed with `cannot reach the members on` and an empty list.
- **Cause:** the recovery leaves fewer members than the record's quorum. A takeover accepts the votes of all of them, but the probe asked for the quorum.
  The claim was then admitted only once no owner seemed alive, and a deputy could become one first.
- **Fix:** a probe that has reached all members succeeds, whatever its goal. No owner can reach more.
- **Tests:** `MemberProbeTest`.
- **Wrong guess:** G99's check of the stores, which had changed that probe last.
