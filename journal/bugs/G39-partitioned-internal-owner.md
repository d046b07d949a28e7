# G39: a repair kept choosing a host that could not do it

- **Found by** an independent model tester of the core.
- **Symptom:** a member's host died, and the surviving member with the lowest name could not reach etcd or its peers. The
  volume stayed at two copies beside five healthy hosts.
- **Cause:** the host of an internal attachment or a deputy was a function of the record alone, and was replaced only if it was down.
- **Fix:** successive attempts use each member's host in turn. An internal owner is replaced once, for 15 s, it has reached
  fewer members than it has missed, its steps have failed, or it has not recorded a takeover or a promotion.
  A fence first asks each member's host to read the record, and prefers those that do so within 0.5 s.
- **Rejected:** replacing every owner whose takeover waits. That restarts the replacement delay which ends such a wait.
- **Cost:** a needless takeover if the cause affects every host. The timeout doubles each time.
- **Test:** `InternalOwnerTest`, `test_fence_uses_a_member_that_reaches_etcd`.

**More tests:** `internal_owner_test.cc`.
