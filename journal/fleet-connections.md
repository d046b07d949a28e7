# What a host pays for the fleet's size

## Sockets

A host had 282 sockets at 48 hosts, 711 at 200 and 1,564 at 600. About two for each other host were the control connections that
[save a handshake](migration-pause.md) in an unprepared migration. At 1,800 hosts that is 3,600 sockets and, at 75 KiB a peer, 130 MiB.

| Option | Outcome |
|---|---|
| No advance connection | Rejected. Small clusters would lose a gain that costs them little. |
| To the owners of the host's replicas, where `host plan` finds its migrations | Rejected: 550 more connections, for migrations that libvirt prepares anyway. |
| **To the next 32 hosts by name; others on use, closed after 30 to 60 s** | Chosen. It bounds both directions. |

In a larger cluster the first unprepared migration between two hosts has the handshake again. It overlaps those with the members. A prepared one is
unchanged. I did not measure that pause.

The remaining sockets follow the volumes: one from each I/O thread to each store with a member. They still rise with the fleet until no two members share
a store, but never above four for each attached volume and one for each replica.

Calculated for 48 volumes, one store and one I/O thread on each host, that is about 420 sockets at 200 hosts and 540 at 1,800: 1.3 times. `bench.host_share` measures sockets, memory and a restart
with real daemons, but has run only with six.

## The host directory

Every host watches every host record. I first planned to read only the records of a host's peers, and dropped that:

- With 139 volumes a host's members are on 480 of 1,800 hosts. The gain is under four times, for 480 single reads instead of one range.
- Three rules need the whole list, also while etcd is down: the witnesses' rule for clusters of three, a recovery's list of registered hosts, and the address of a new member.
- The directory takes about 1 MiB.

A second key for each host, written only when its address changes, would make restarts silent. But a host that is down during the upgrade would be missing
from those lists. So the directory stays, and its two quadratic costs in etcd were cut instead.

**Restarts.** Each boot rewrites the host's record, and etcd sends each change to each open stream in its own message: 6.5 million for 1,800 hosts that register twice.
A host now closes that stream for 2 s after 64 messages within 2 s, and then receives the rest in one. Watches could always lag without bound, so no rule changes.

The `registrations` step of `bench.control_plane` compares both ways with one etcd client for each host. It has not been run, so the gain is a calculation: at most 32 messages a second for each host, instead of 360.

**Reconnections.** A watch knew only the revision of its last event, which etcd compacts after five minutes. After etcd's restart every host then read all records again.
Watches now ask for progress notifications, and the generated configurations send them every 30 s. Requesting one explicitly was rejected: before 3.4.25 the reply can overtake events
(etcd's issue 15220), and Debian 12 has 3.4.23. A maintainer suspects that of the periodic ones too, so a watch trusts a notification only once the next has arrived.
A test shows that no snapshot follows; I did not measure the saving.
