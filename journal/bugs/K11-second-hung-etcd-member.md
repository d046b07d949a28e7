# K11: watches stayed on a hung etcd member for minutes

**Found by** model developers, as a cost of the backoff between failovers in [real-fleet.md](../real-fleet.md).

**Symptom.** If the member to which a daemon had moved its watches also hung, they were stale for 30 s to 4 minutes.

**Cause.** The backoff keeps watches from moving between overloaded members. A failed probe does not tell overload from a hang.

**Fix.** The streams do: the backoff holds only while one of them has delivered a change in the last 15 s. So a watch leaves a hung member
within about 23 s. A failover that finds no stream no longer advances the backoff.

**Cost.** Watches of an overloaded member that delivers nothing move about every 20 s. That was not measured with 1,800 hosts.

**Test.** `WatchLeavesEachMemberThatDeliversNothing`. The test of the backoff used a silent member, and so asserted this bug. Its member now delivers changes.
