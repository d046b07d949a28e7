# W73: a domain that came from a host of 0.4.0 could not start again

**Found by** an independent model tester of the fixes. An idle domain migrated to an upgraded host, and was stopped. Its
volume stayed attached, and every start failed.

**Cause.** W10's fix waits until the source reports that it runs no domain, and 0.4.0 has no such report.

**Fix.** If the source does not know the request, its connection count decides, as in 0.4.0.

**A destination** of 0.4.0 had the same effect: after `volume prepare-migration`, the stopped domain kept its volume. The same rule
now applies to it. As in 0.4.0, an idle NBD guest that has not reconnected to that host after a crash counts as absent.

**Tests.** `test_domain_from_the_previous_release_starts_again`, `test_compatible_destination.py`.
