# W14: a leader that was cut off from etcd kept serving

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** it called a host with a VM safe to reboot, and migrated a VM to a host with a grant from its successor.
- **Cause:** only etcd's watch could end a term.
- **Fix:** a leader with a lease tells each host the leader key's revision. A leader without a lease asks for it before
  each poll, resigns if it is later than its own, and polls a migration's destination first. No host is safe to reboot
  while etcd is unavailable. Resigning at the lease's expiry would end `status` and switchovers in every etcd outage.
- **Cost:** one more poll before a switchover without a lease. Hosts of version 0.4.0 do not repeat the revision, and a
  leader that reaches no host learns nothing; it reports them all as down.
- **Test:** `DeposedLeaderTest`.

**More tests:** `deposed_leader_test.cc`.
