# W56: a failed start cancelled the pending release

**Found by** an independent model tester of clients. A domain stopped and failed to start during a placement outage. Its volume
stayed attached afterwards. An outage of the daemon had the same effect.

**Cause.** The start's claim cancelled the pending release. Its own release had no link, and so no attachment id.

**Fix.** A release without a link ends an attachment on its host that names a domain and is not in use. A start that fails on an
unreachable daemon keeps its claim for that release.

**Cost.** None.

**Test.** `test_failed_start_continues_the_pending_release`.
