# G61: a leader that reaches etcd but no host never yields to a standby

**Found by** an independent model tester of the core. **Open.**

**Symptom.** Commands fail with "host is down", and a write that needs new members waits, although the standbys reach every host.
No wrong data was seen. Stopping the leader lets a standby lead.

**Cause.** `LeaderElection` renews the lease whatever the polls of the hosts show.

**Options,** none of which was built:

- Resign when no host answers. Leadership would rotate while the hosts are down, which restarts replacement timers and disturbs
  salvage and `host remove`. The host on the leader's own machine also still answers.
- Let a standby replace the key. Two instances would then hold a valid lease (W14).
- Let the leader abandon its lease, and delay its next campaign, if a standby's recent polls persistently reach a strict superset
  of its hosts. This looks best. Standbys must publish their poll results, which those of 0.4.0 do not.

**Test.** The expected failure `LeaderPartitionTest.LeaderWithoutHostsYieldsToAStandby`.
