# A member on a hung device kept every heartbeat

**Found by** an independent model reviewer, from the code.

**Symptom.** None was seen on a daemon. In a unit test, a member held all of 1,000 calls while its device hung.

**Cause.** A heartbeat or an inspection is answered once the replica is durable, and the caller's timeout cancels nothing at the member.
Each owner sends another heartbeat after 3 s.

**Fix.** A member holds at most 256 such replies, and fails further calls with `kUnavailable`. An owner treats that like the timeout.

**Rejected.** A limit for each connection in `rpc::Server`: a new connection would start again at zero, and appends need a far higher one.

**Test.** `MemberTest.HoldsABoundedNumberOfRepliesWhileTheDeviceHangs`.
