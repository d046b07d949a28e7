# Maintenance grants, patch plans, admission and balance

## Grants

Two hosts of one volume must not both be told to reboot, also when two instances believe that they
lead, which the election allows during an etcd outage.

| Option | Result |
|---|---|
| A flag in each host's policy key | Two leaders write different keys, and nothing conflicts. |
| The same, with a fence key in each transaction | Safe only if the cached policies are as new as the fence. Two watches give no such order. |
| One value with all entries, changed by compare-and-swap | Chosen. The check runs on exactly the version that the swap names. 60 entries are about 1 KiB. |

That orders grants, but the check also reads host reports and volume records, which are caches. A host
that was paused just before the request still looked up, and a lagging watch can hide a volume. So a
request that the caches permit waits for one new report from each host involved, and reads the records
that the catalog or the host's own report names. This costs up to one poll interval and about 200
reads for each grant. A request that is blocked costs neither.

A removal that is in flight cannot be fenced by the grant, because only the owner swaps the volume
record. The rule is instead made immune to it: at most one copy of a volume is on a host with a grant,
even when there are four.

The first design stored only grants. A cluster of three domains has no spares, so it could never grant
anything. The stored request lets the planner add a spare in a used domain first. A requested host
still receives replicas: if an orchestrator requested every host, no repair could otherwise finish.

Wrong guess: that `--end` could simply clear the entry. The simulator scenario ended a maintenance
while the host was still booting, and its replicas were replaced at once, because it had been down for
longer than the replacement delay. The delay now starts again at the end.

## Plans

Computed for 600 hosts in 15 domains, 48 guests each, with far copies at random
(`placement_test --gtest_filter='MaintenancePlanner*' --gtest_output=json`).

| Policy | Limit of guests per host | Most guests on a host | Moves | Volumes copied, of 28,800 |
|---|---|---|---|---|
| Guests only move forward, to the least busy host with a copy (abd552e) | 63, the default | 63 | 36,045 | 4,897 |
| The same | 54 | 54 | 32,065 | 15,357 |
| Guests return after their batch (chosen) | 63, the default | 54 | 57,600 | 0 |
| The same | 52 | 52 | 56,968 | 960 |

Forward only looked best, since most VMs move once. But a patched host can only get back guests that
have a copy on it, about 7 from each later batch. The second half of the fleet ends underfilled, the
first half reaches the limit, and the rest must be copied. Returning costs 60% more live migrations,
and keeps the hypervisor's placement.

## Admission

0.1.0 gave repair a higher limit on the same count. With a limit per source that fails: the 48 copies
that a host's migrations start are never delayed, and would hold back a repair from that host for
hours. Now each purpose counts only itself and more urgent ones. A volume with one copy left is a
purpose of its own, so the order of the queue no longer matters, and it can be scanned in slices. The
limits are estimates, not measurements.

A detached volume used to be attached before its copy counted, so a drain attached all its detached
volumes at once. It now holds its slot from the attachment on. At first 22 volumes were attached for 18
slots: the owner's copy is no source, so the count changed with the attachment. The owner is now
predicted.

Written chunks were the obvious size of a replica, but mkfs discards, and so writes, every chunk. The
store counts the map pages that have entries instead.

## Balance

The planner removes an incoming member that is not part of the goal, so a move needs a stored intent.
It is one field of the new member, which names the replaced one. It survives the leader, needs no
cleanup, and only changes the order in which members are kept.

Every move takes bytes from a host outside the band or gives them to one, and takes neither out of
the band. The total distance from the band falls, so the moves end.

Failure: targets were hosts without a member, because promoting a spare does not store the field. On
four real hosts every other host held the spare, and nothing moved. The spare is now removed first,
which also works with an owner of 0.1.0.

## The 9.4 s stall after two hosts were destroyed

That run (promise-audit.md) had five hosts and random drains. With two destroyed and one draining,
the third member could only go to the draining host, which the planner refused until the next
`host undrain`. The run's logs are gone, so this is the likely cause and not a proven one.

A draining host is now the last resort for such a spare. On five real hosts (tmpfs, a busy machine),
with both far copies' hosts stopped by SIGSTOP, a write waited 2.1 to 2.2 s with the only other host
draining, and 2.2 to 2.3 s without a drain (three runs each). What remains is the poll's 2 s timeout.
