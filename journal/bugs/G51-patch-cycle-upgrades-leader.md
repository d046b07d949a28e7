# G51: a patch cycle that upgraded the placement leader kept its own grant and drain

**Found by** an independent model tester of the operator's tools. The VMs did not return, and the next host waited for that grant.

**Cause.** A leader of 0.4.0 stores a grant or a drain without its `cycle_id`. Its successor took those for an operator's,
and ignored the cycle's release.

**Fix.** The list of hosts says whether the leader records cycle ids. If it does not, the cycle requests and releases that
batch's hosts as an operator does, and its state file lists them. The new leader cannot decide this, because an operator's entry is identical.

**Limits.** For such a batch, the cycle also ends an operator's maintenance of the same host, as 0.4.0 does.

**Second fix.** The leadership could also pass to an instance of 0.4.0 and back within one batch. The cycle now asks after each
host's drain request, and before and after its wait for the grant, at a cost of three requests for each host
(`test_patch_cycle_releases_the_grant_of_a_temporary_leader_of_the_previous_release`). It still misses a term that begins between such a
check and the next request, and ends before the following check. `host maintenance --end` or `host undrain` then removes the entry.
The expected failure `CycleReleasesAGrantFromATermBetweenTwoVersionChecks` shows that. A fix needs a new field in the replies to both requests.

**Test.** `test_patch_cycle_releases_the_host_whose_patch_upgrades_the_leader`.

**Since [wire format 3](../wire-format-3.md),** no program of 0.4.0 joins a cluster, and the tests that ran one are deleted. A state file of 0.4.1 that lists such hosts still resumes.
