# W73: a domain that came from a host of 0.4.0 could not start again

**Found by** an independent model tester of the fixes. An idle domain migrated to an upgraded host, and was stopped. Its
volume stayed attached, and every start failed.

**Cause.** W10's fix waits until the source reports that it runs no domain, and 0.4.0 has no such report.

**Fix.** If the source does not know the request, its connection count decides, as in 0.4.0.

**Test.** `test_domain_from_the_previous_release_starts_again`.
