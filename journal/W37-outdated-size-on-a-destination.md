# W37: a prepared destination served an old size and old limits

**Found by** an independent model tester of the clients, who resized a volume while its prepared destination could not
reach etcd.

**Cause.** Only a direct handover took the settings from the release.

**Fix.** Every handover does.

**Still open.** A request in the new range that arrives before the release is rejected, because the frontends check
ranges at once.

**Tests.** `test_prepared_destination.py`.
