# W47: a fence missed an unrecorded destination after a placement restart

**Found by** an independent model tester of the fixes. Both hosts of an unprepared migration could not reach etcd, and the
placement service restarted. `host fence --force` of the destination succeeded, but its guest kept writing.

**Cause.** Only the previous leader's memory knew the destination.

**Fix.** Members report the direct handovers that they have stored. Three hosts store one before its destination serves,
so this also works if the source is dead. A new leader lists a host's volumes only after its first poll of all hosts.

**Test.** `test_fence_includes_an_unrecorded_destination_after_a_placement_restart`.
