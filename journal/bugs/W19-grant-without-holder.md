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

## The waiting cycle made the first one fail

- **Found by** an independent model tester of the fixes.
- **Cause:** the second cycle took the host as soon as the first had ended its maintenance, so the return migration was
  refused. Any maintenance of a destination that began after the plan had that effect.
- **Fix:** a cycle reserves the host in the leader's memory until its VMs have returned. It plans again after a migration
  whose destination has entered maintenance.
- **Rejected:** a reservation in etcd. It would outlast an abandoned cycle, on a host that shows no maintenance.
- **Cost:** after a cycle has failed, others wait up to 20 s. A cycle that waits for another gives up its reservations,
  and a new leader has none for up to 5 s. VMs may then stay where they are.
- **Tests:** `test_second_cycle_waits_until_the_vms_of_another_have_returned` and
  `test_cycle_continues_if_a_destination_enters_maintenance`.
