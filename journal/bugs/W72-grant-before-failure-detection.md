# W72: a grant counted a copy that had just missed acknowledged writes

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** Just after one copy's partition from the owner, or its device's hang, another copy's host got a grant. The missed
writes were on the spare, so none was lost, but the reboot would have left one current full copy.

**Cause.** The owner reports a member as complete until a request to it times out, which takes 3 s for a heartbeat.

**Fix.** Before it awaits the reports, the leader sends `confirm members` for each attached volume with a member on the host. The owner
starts a round of heartbeats, and replies once each other member has failed, is incomplete, or is complete through the commit point
at the request's arrival. A volume without that reply blocks the grant.

**Cost.** One request and one heartbeat round for each such volume, only when the leader's caches already permit the grant. A silent
member delays the refusal by up to 3 s, and a silent owner by 7 s. A volume that changes its owner at that moment costs another poll.

**Limit.** An owner of 0.4.0 lacks the request, so its report counts as before. A refusal would block the rolling upgrade.

**Rejected.** Reporting a member with an overdue append as incomplete: the planner reads the same field, and would react to every
slow append. Delaying every grant by the timeout: each grant would take 3 s.

**Tests.** `test_copy_that_lacks_acknowledged_writes_blocks_a_grant` and `test_owner_of_the_previous_release_blocks_no_grant`.

**Second fix,** found by an independent model tester of the first. An idle member answers a heartbeat without device I/O, so a grant counted
a copy 12 s after its device's hang. The leader now also sends `probe device` to each store with another member of the host's volumes, which
rewrites its attestation block. Only members of stores that reply within 3 s count. That costs one synced write of 4 KiB for each store and grant.
A host of 0.4.0 lacks the request, and counts as before. `is_safe_to_reboot` in `status` still rests on reports alone.
Test: `test_hung_device_of_an_idle_copy_blocks_a_grant`.

**Expected failures** with a host of 0.4.0: `test_copy_that_a_previous_owner_cannot_reach_blocks_a_grant` and
`test_hung_device_of_an_idle_copy_on_a_previous_host_blocks_a_grant`.

**Since [wire format 3](../wire-format-3.md),** no program of 0.4.0 joins a cluster, and the tests that ran one are deleted.
