# G14: a takeover waited for the whole downtime of a host in maintenance

**Found by** an independent model tester of operations.

**Symptom.** One host was off within its maintenance while all others restarted for an upgrade. A guest completed no
request in 121 s, although the replacement delay was 10 s.

**Cause.** A takeover stopped waiting for one absent member only once it had to be replaced, which a grant defers.

**Fix.** The wait has its own timer, which starts when the owner first reports it. The member keeps its grant and stays listed.

**Test.** `AbsentMemberTest.GrantDoesNotExtendTheWaitOfATakeover`.

**Since 0.5.0** the timer is gone, and a clean shutdown leaves a proof instead. See [restart evidence](../restart-evidence.md).
