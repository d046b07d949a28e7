# W203: the leader's metrics and page failed beside a grant and a dead machine

- **Found by** an independent model tester, in the fix of W198.
- **Symptom:** for 15 to 35 s, a scrape lacked the cluster's series, and `/api/status` returned 503.
- **Cause:** the status probed the standbys, and then etcd's members. A dead machine with both cost 2 s twice, and the page allows 3.8 s.
- **Fix:** the two probes run in parallel.
- **Test:** `ControlPlaneGuardTest.StatusWaitsOnceForASilentStandbyAndEtcdMember`.
