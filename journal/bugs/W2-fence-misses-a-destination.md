# W2: `host fence` missed a host that had just become the owner

**Found by** an independent model tester of recorded histories.

**Cause.** The command detached only the volumes whose record named the host, but a destination serves before it is
recorded.

**Fix.** `may_be_used_on()` also covers prepared and direct destinations. For a prepared one, the source is asked to
revoke the preparation, and the volume is fenced only if the source has released it. If the source is silent, the
command fails, since either host may run the guest. A detach now says whether it kept the attachment, so the list of
detached volumes is true.

**Tests.** `test_fencing.py`.

**Correction.** An independent model tester of this fix made it detach a healthy source just after that had restarted: the source
aborts an expired request with the same code as one that follows a release. The source's clock must now rule the expiry out.
`test_fence_of_a_destination_spares_a_source_that_has_just_restarted` aims at that race, but did not meet it in
its one run without the correction.

**More tests:** `test_fence_includes_a_destination_that_has_not_recorded_its_switchover`,
`test_fence_of_a_prepared_destination_leaves_the_volume_with_the_source`.
