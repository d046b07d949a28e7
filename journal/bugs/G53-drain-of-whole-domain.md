# G53: `host patch --drain` blocked itself in a cluster of three domains

**Found by** an independent model tester of the operator's tools. The first batch drained both hosts of a rack, so no copy had a target.

**Cause.** A batch could take a whole domain, however few domains remained.

**Fix.** Hosts drain together only if three domains each keep hosts in service with space for the copies of their draining hosts.

**Second fix.** The drain of a host that is alone in one of three domains waited for another host. A plan with `--drain` now refuses
such a host if it has a copy, so the cycle fails before it changes anything (`test_patch_refuses_a_drain_without_a_target_domain`).
A drain whose targets are down or full still waits, and prints that reason.

**Tests.** `MaintenancePlannerTest.LeavesDrainTargetsInThreeDomains` and `DrainsOneOfFourDomainsAtATime`.
