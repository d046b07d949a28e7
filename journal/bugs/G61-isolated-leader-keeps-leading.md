# G61: a leader that reached etcd but no host never yielded to a standby

**Found by** an independent model tester of the core.

**Symptom.** Commands failed with "host is down", and a write that needed new members waited, although the standbys reached every host.
No wrong data was seen.

**Cause.** `LeaderElection` renewed the lease whatever the polls of the hosts showed.

**Fix.** `Succession` uses one new etcd key, which exists only while the leader reaches a minority of the hosts. The leader writes their
number. A standby that reaches more than twice as many for 10 s, which exceeds the age of its view, replaces that with an offer. The leader
then abandons its lease, and every other instance delays its claim by 10 s.

**Cost.** One more watch for each instance. No instance leads for about 3 s during such a change.

**Limits.** The change takes about 20 s, and a change of the leader's count restarts it. A leader that reaches half of the hosts stays. An instance of
0.4.0 neither yields nor offers, and may win the vacant key.

**Rejected.**

- Resigning when no host answers. Leadership would rotate while the hosts are down, which restarts replacement timers and disturbs
  salvage and `host remove`. The host on the leader's own machine also still answers.
- Letting a standby replace the key. Two instances would then hold a valid lease (W14).

**Tests.** `LeaderPartitionTest`.

**More tests:** `LeaderWithoutHostsYieldsToAStandby`.
