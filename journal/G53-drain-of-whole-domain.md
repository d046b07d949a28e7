# G53: `host patch --drain` blocked itself in a cluster of three domains

**Found by** an independent model tester of the operator's tools. The first batch drained both hosts of a rack, so no copy had a target.

**Cause.** A batch could take a whole domain, however few domains remained.

**Fix.** Hosts drain together only if three domains each keep hosts in service with space for the copies of their draining hosts.

**Limit.** The drain of a host that is alone in one of three domains still waits for another host, and prints that reason.
`--dry-run` does not predict it: see the expected failure `test_dry_run_refuses_a_drain_without_a_target_domain`.

**Tests.** `MaintenancePlannerTest.LeavesDrainTargetsInThreeDomains` and `DrainsOneOfFourDomainsAtATime`.
