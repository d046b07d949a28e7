# Hosts that start together

## Problem

After a power cut, [1,800 hosts](real-fleet.md#restarts) saturated etcd's links, and 9% of the volumes served after 139 s.

`bench.power_cut` shows such a collapse with 16 daemons, 640 volumes and one etcd member behind a limited link. Its rate is in packets of 1,500 bytes a second
for each host, and each packet costs its size plus 1,500 bytes. All figures are from four cores of a shared machine, with the data in tmpfs.

With a fast link a start costs each host about 500 KB, 18 restore checks of two calls each, 80 other transactions, 8 range reads and 8 watches, the placement service's share included.
A slower link raised that cost, which is the collapse.

## Causes

| | Cause | Change |
|---|---|---|
| A | A restore check started every 250 ms, however many were in flight. The one that overlaps a request had expired when a slow reply arrived. At rate 20, checks were 64% of all calls. | After a check that took over 250 ms, one runs at a time, and only when a write or a reply needs it. What a check proves is unchanged. |
| B | A call that timed out after 3 s was still executed and answered, and then repeated. | The timeout is four times the highest recent latency, from 3 to 12 s. |
| C | Each host received up to 64 messages of the host directory before each pause, and all of them below 32 changes a second. That is the part that grows with the square of the hosts. | A burst is 4,096 divided by the hosts, from 8 to 64 messages. Clusters of up to 64 hosts are unchanged. |
| D | A connection attempt timed out after 3 s, and its TLS handshake was repeated. | 12 s. |
| E | A host whose calls all timed out never learned the latency. | After 12 s without a success, each timeout doubles the next. |

| Rate | Changes | Until all 640 volumes serve | MB on the link | Calls |
|---|---|---|---|---|
| 2,000 | None; all, alternately | 8.1, 7.8, 8.0 s; 8.0, 7.5, 8.8 s | 8.2 to 8.8 | About 2,100 |
| 20 | None | 42 s | 10.5 | 2,830 |
| 20 | All | 31 s | 7.2 | 1,420 |
| 10 | None, two runs | **None served after 100 s** | 17.3, 15.5 | 2,880, 2,780 |
| 10 | A | None after 100 s | 14.5 | 1,590 |
| 10 | All but A | 69 s | 8.9 | 2,260 |
| 10 | A, B | 66 s | 7.6 | 1,680 |
| 10 | All, two runs | **64, 64 s** | 7.2, 7.7 | 1,550, 1,560 |
| 6 | A, B | None after 120 s: handshakes filled the link | 3.1 | 370 |
| 6 | A to D | None after 130 s: 3,073 range reads | 9.5 | 3,960 |
| 6 | All, two runs | 107 volumes after 130 s; all after 158 s | 9.1; 10.6 | 1,770; 2,210 |

The runs with all changes kept the link busy, so it is their limit. C has no effect with 16 hosts. It was measured with `remora-live-fleet --registration-storm on`:
600 clients that register twice within 10 s, in three alternating runs.

| | Watch messages | Packets | Streams opened | etcd's CPU time | MB sent | Duration |
|---|---|---|---|---|---|---|
| Before | 108,000 to 121,000 | 248,000 to 257,000 | 1,950 to 2,120 | 8.6 to 9.2 s | 94 to 97 | 15 s |
| With C | 21,000 to 22,000 | 117,000 to 119,000 | 2,600 to 2,690 | 6.4 to 6.5 s | 91 | 15 s |

## Wrong guesses

I expected A to suffice, because the checks were most of the calls. It halved them, and nothing served: the bytes are in the batched reads of records, which timeouts repeated.
After A and B I took the collapse for removed. A slower link then showed D, and D's fix showed E.

## Costs

- A call to an etcd that has been slow or silent fails after up to 12 s instead of 3. Lease renewals keep 3 s.
- Where a partition drops packets silently, a new connection follows TCP's retransmissions for 12 s, so it can come some seconds later after the partition.
- While a check takes over 250 ms, a reply can wait for two checks instead of one.
- With 512 hosts or more, eight changes of host records within 2 s delay the next ones by 2 s.

## Not built

| Option | Why not |
|---|---|
| A random delay before a host's start | It slows a single host's restart, and its length would depend on etcd's capacity. |
| Longer pauses of the directory's watch | etcd scans all revisions since a reopened watch's start, and a mass start writes every volume record. Not measured. |

## Not measured

1,800 real hosts were not run again; [600 took 53 s](real-fleet.md#results). One member has no elections, so the leader changes of the real run were not reproduced.
The directory's bytes still grow with the square of the hosts. A latency above 12 s would bring the collapse back. Above 4 s no write passed its restore check, until [G239](bugs/G239-writes-starve-on-a-slow-etcd.md).
