# G13: a forwarded read has no reply after the source restarts

**Found by** an independent model tester of crashes and hangs.

**Symptom.** After a reload of the source, one read on a prepared destination never completed.

**Cause.** The volume had no thread yet, so the control thread forwarded the connection's first request. That assigned
a thread, the connection moved there, and the pending reply was dropped while the socket stayed open.

**Fix.** The RPC server never moves a connection that has unanswered calls. A route that names a volume assigns its thread,
so that a busy connection does not stay on the control thread.

**Cost.** None.

**Test.** `ServerTest.MovesAConnectionOnlyAfterItsCallsAreAnswered`.
