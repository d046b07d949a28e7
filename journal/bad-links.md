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
commit records. So the stream now uses the spares once nothing has committed for 20 ms since the first answer, if they can complete a quorum. The first version
counted from the record's issue, and so loaded the spares whenever all members were slower than 20 ms. In the simulator, each
of the six pairs of members can be cut off, and every request takes under 100 ms. Each seed ends with such a partition.

## A lost packet

TCP resends a lost packet at once only if a later one arrives. A switchover sends single requests, so each loss cost the 200 ms timeout.

| Option | Verdict |
|---|---|
| A lower minimum timeout | Linux 6.1 sets it only per route, or through BPF. |
| Repeat the request on a second connection | Doubles the connections, and each request must tolerate a duplicate. |
| Send a keepalive after 1, 3, 7, ... 127 ms without a reply | Chosen. It exposes a lost request, and its reply exposes a lost reply. A busy connection pays one timer per millisecond, and sends nothing. |

With real TCP and 1% loss on every link (2,359 packets), 200 first-write switchovers had a median of 2.5 ms and a maximum of 7.1 ms, on 32 idle cores.
The keepalives' gain was not isolated. A lost SYN still costs 1 s, in an unprepared migration.

## A saturated link

Each volume's window allowed 96 MiB/s times its latency. On a slower link that raises the latency, and so the window, up to 4 MiB. Since volumes have their own
connections, a neighbour no longer waits behind those bytes, but the link's queue stayed full and dropped packets. The guarantee now falls for requests above 16 KiB,
and ends above 20 ms. A limit relative to the base latency was not built: three writers' smallest windows already take 6.5 ms, which would allow 1 MiB each.

`bench.bad_links`, tmpfs, times in ms. The first row is one run on 8 cores of a shared machine, the others are on 32 idle cores.

| Link | Writers | Neighbour's write p50 | p99 | Pause p50 | Longest | Writers, MiB/s |
|---|---|---|---|---|---|---|
| 1 Gbit/s | Deep, before | 13.2 | 33 | 29 | 44 | 31 |
| 1 Gbit/s, three runs | Shallow | 4.3 to 4.5 | 7.9 to 8.6 | 11 to 15 | 18 to 19 | 55 |
| | **Deep, after** | 7.0 to 7.3 | 12 to 14 | 14 to 18 | 21 to 33 | 56 to 57 |
| 50 Mbit/s, one run | Shallow | 18 | 27 | 39 | 43 | 1.4 |
| | Deep, after | 18 | 51 | 56 | 68 | 1.9 |

At 50 Mbit/s the pause misses 50 ms: each of its round trips waits about 18 ms in the link's own queue.

## Unexplained: stalls at 20,000 writes/s

The rows `lossy-writes` and `partition` have no valid result. One early run on 8 cores had a write p99.9 of 1.3 ms at 0.1% loss, and a longest write of 3.6 ms with one
member cut off. In three runs on 32 idle cores, writes stalled for 45 to 1,950 ms, **also without any fault**, and in `partition` reads stalled as long. `bench.real`
had a p99 of 3.3 to 3.9 ms on the same machine and build. It pins its generator to other cores than the daemons, which this driver did not. So the sleeping generator may have
waited behind a real-time I/O thread. The driver now pins it, but has not run since. If that is the cause, an unpinned guest thread is exposed too.
[send-offload.md](send-offload.md#do-real-time-threads-starve-others) has the later experiments.

## Large discards (P18)

A ring's stop waited for all 250 discards of 2 GiB that it had taken. It now takes 4 GiB at a time, and the others run on the destination.
Five pauses on a shared machine fell from 111 to 145 ms to 6 to 25 ms.

## Unprepared migrations on a busy host

Eight unprepared migrations in `bench.real` had paused for 38 to 198 ms. The pause includes the start of `remora volume migrate`, on the generator's cores.

| Longest pause of three VMs, ms | Prepared, with the command | Unprepared | Three `remora --version` on one core |
|---|---|---|---|
| Full size, 32 cores, one run | 16.7 | 27.8 | 22 |
| `busy` at scale 0.05, 8 shared cores, three runs | 44 to 57 | 53 to 65 | 25 to 32 |

So most of it is the commands' start. The missing preparation adds about 11 ms, presumably in TLS handshakes; from the release to the destination's service takes 1 to 3 ms. Eight VMs were not repeated.
