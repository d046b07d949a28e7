# W37: a prepared destination served an old size and old limits

**Found by** an independent model tester of the clients, who resized a volume while its prepared destination could not
reach etcd.

**Cause.** Only a direct handover took the settings from the release.

**Fix.** Every handover does. A vhost-user guest's requests also stay in their ring until the destination serves, so their ranges
are checked against that size. An NBD client knows only the size of its handshake.

**Tests.** `test_prepared_destination.py`.

**More tests:** `test_switchover_brings_the_size_that_the_destination_has_missed`,
`test_request_during_the_switchover_may_use_the_new_size`.
