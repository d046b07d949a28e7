# W145: a grant took down the only instance that could lead

**Found by** an independent model tester of the fix of [L78](L78-outdated-leader-deletes-parent.md).

**Cause.** The guard counted every placement instance that answered a keepalive. One of 0.5.0 does, but can never lead again.

**Fix.** The guard sends `check leader`. A standby with a lease adds the reason `standby` to its refusal, which earlier releases lack. So an instance without etcd does not count either.

**Test.** `InstanceOfAnEarlierReleaseIsNoStandby`.
