# W19: a patch cycle ended another cycle's or an operator's grant

- **Found by** independent model testers of the operator's tools and of the guards.
- **Symptom:** a host rebooted without a grant, or received VMs while an operator had one.
- **Cause:** an entry of the maintenance record had no holder. Neither had a drain.
- **Fix:** both record the cycle's random id, and a cycle ends only what it alone holds. A second cycle waits. An
  operator shares the entry, so that a failed cycle's host can still be repaired by hand.
- **Cost:** three fields in etcd's records and one in the state file. A cycle that version 0.4.0 began acts as an
  operator.
- **Test:** `test_second_cycle_waits_for_the_host_of_another` and
  `test_cycle_keeps_the_grant_and_the_drain_of_an_operator`.
