# Place whole volumes, in distinct domains

## Problem

The fleet has 600 hosts, 28,800 volumes and 1.5 billion chunks. Something must record where each
chunk is, and 36 hosts reboot at once for patches. The figures here are calculations from the
initial design, unless they are marked as simulated.

## Unit of placement

| Option | Central metadata | Why not |
|---|---|---|
| Per chunk | 1.5 billion entries | Does not fit etcd, and a migration would change up to 128,000 of them. |
| Computed from a hash | None | Cannot put a copy on the guest's host, which is the purpose of the system. |
| Per volume | 28,800 records | Chosen. A migration changes one record. |

The usual objection is slow repair, because one volume is rebuilt by one pair of hosts. A host holds
144 replicas of different volumes, so 144 pairs repair its loss.

## Domains

With random placement, 36 simultaneous reboots leave about 280 volumes with one online copy. If a
volume's members are in distinct domains and hosts are patched by domain, none. The spare is in a
fourth domain so that writes continue on three copies while one domain is down.

Two cases override domains, because a copy in a used domain is better than none: spares that end a
write stall, and a repair when no other domain has an eligible host. The planner restores the
domains when it can. A drain is not urgent, so it waits and says why.

Nothing overrides a drain, not even a write stall. An operator who has seen a drain finish may wipe
the host at any moment.

## Balance

Volumes are thin, so admission uses live bytes. Balance cannot: every new volume is empty, and all
would go to the same hosts. The load adds half of the provisioned bytes and 256 MiB per member.
These weights were not tuned. Simulated, with hosts that hold no data: after creating 28,800 volumes
of 50 to 500 GiB on 600 hosts in 15 domains, the host with the most provisioned bytes had 1.012
times the mean.
