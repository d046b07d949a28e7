# Bad links: probes before a change of owner, partial partitions, packet loss

## A destination that cannot serve

A migration to a host that reached no member succeeded, and nobody served the volume. The source checked that it could commit the release,
but nothing checked the destination. A destination that heard nothing also claimed an epoch, which stopped the healthy source.

| Option | Verdict |
|---|---|
| Probe only at the preparation | A preparation can last for hours. It is probed too, because that is where libvirt can still fail the migration. |
| Probe just before the release | Built first. It makes the 3 round trips of a first-write switchover 4. It remains for unprepared migrations, which also lose the overlap of their handshakes with the release. |
| Probe beside the release | The source has stopped by the time the probe fails, and needs a takeover of 2 s to resume. Not built. |
| **Probe every 100 ms while prepared, and accept a result for 250 ms** | Adds nothing to the pause. Without such a result, the release waits for a new probe. |

The probe is a keepalive on each store's connection, not on the control connection: with only SYN packets dropped, the latter works.
No probe can exclude a link that fails just after it, which is a fault of the new owner like any later one. So the validity
only moves that boundary by 250 ms. No safety rule depends on the probe. The scenarios that cut a prepared destination's links now wait 300 ms first.

A claim needs less, a quorum of witnesses, because a takeover can add spares. If members are really dead, the claim must still happen, so that
`host remove` can end its wait. So a claimant without a quorum falls back to the deputy's check that no owner is left. Two cases remain by design.
In a cluster of three hosts, a forced attach that reaches two displaces an owner that reaches three. A fence exists to displace, and is not probed.

Four scenarios had partitioned a claimant or a destination in advance. They now do so just after its probe, and assert the same.

## Two silent members

The stream took two late members for overload, and sent nothing to the spares until heartbeats failed, after 3 s. Overloaded members still
commit records. So the stream now uses the spares once one member has answered and nothing has committed for 20 ms. In the simulator, each
of the six pairs of members can be cut off, and every request takes under 100 ms. Each seed ends with such a partition.

## A lost packet

TCP resends a lost packet at once only if a later one arrives. A switchover sends single requests, so each loss cost the 200 ms timeout.

| Option | Verdict |
|---|---|
| A lower minimum timeout | Linux 6.1 sets it only per route, or through BPF. |
| Repeat the request on a second connection | Doubles the connections, and each request must tolerate a duplicate. |
| Send a keepalive after 1, 3, 7, ... 127 ms without a reply | Chosen. It exposes a lost request, and its reply exposes a lost reply. A busy connection pays one timer per millisecond, and sends nothing. |

The simulator's model of this is ours, so it shows only that the keepalives are sent. A lost SYN still costs 1 s, in an unprepared migration.
