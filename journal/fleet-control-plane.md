# One leader for 1,800 hosts and 250,000 volumes

## Measuring it

`remora-fleet` shows hours and bytes, but not the leader's processor time or etcd. 1,800 real daemons with 139 volumes each do not fit one machine.
`bench.control_plane` therefore runs the real placement service and etcd, over TLS, against simulated hosts on the real clock.

All figures here are single runs on a shared machine whose 16 cores had a load average of 100 to 140, unless they say otherwise. Processor times are usable; latencies are upper bounds.

The harness was the bottleneck three times. Each simulated host had its own directory: 1.5 GiB before the first volume. Its one thread rebuilt all of a host's volume reports after any change, so polls timed out.
And it logged into the driver's pipe, which I took first for a crash and then for a livelock of the leader.

## Costs that grew with the fleet

| Cost | How it showed | Change | Afterwards |
|---|---|---|---|
| Each poll listed 700 replicas | By calculation, 65 MB/s while idle | The host keeps the version of each entry's last change, and replies with the newer ones | 0.17 cores while idle; not measured before |
| A creation scanned all hosts three times | 2 ms each; 512 concurrent ones stalled the leader for 0.9 s | A second index by load | 3% of the leader's samples |
| `status` and copy admission waited until no volume was runnable | No reply in 120 s during those creations | Volumes run in rounds | It answers during them |
| A new leader visited 1.25 million members in one handler | 2 µs each in a profile, so 2.5 s against a 3 s lease | 512 in each iteration | Not measured |
| Each run of a libvirt VM's volume visited its host's 700 volumes | By reading; simulated volumes have no VM | An index by VM | Not measured |
| A list by owner, or of degraded volumes, scanned all | 0.67 and 1.26 s | The host's and the conditions' indexes | 0.08 s by owner |
| `host plan` exceeded a frame's 16 MiB; `host list` would with long names | The command failed | Pages of 8 MiB; `host patch` asks for one batch | |
| Samples of 108 drains | 16% of the leader's samples | Spares need no layout; the spacing grows with the volumes | Not measured alone |
| A recovery asked all hosts at once, with 5 s for 1.25 million records | Inventories timed out, and it failed | 32 at a time; the lease grows with the rebuild's duration | 2.6 s with 200 hosts and 2,000 volumes; not repeated at full size |

## Why polls remain

| Option | Idle cost | Outcome |
|---|---|---|
| Hosts push their changes | None | Rejected. A silent host and an unchanged one look alike, and a grant, `host remove` and `status` need a reply that is newer than their request. |
| Long polls, held for 5 s | A tenth | Not built. A powered-off host would be noticed after 7 s instead of 2.5, and each `status` would still poll every host. |
| **Polls every 500 ms, with differences** | 46 µs for each poll | Chosen. Every reply is as fresh as before, so no rule changed. |

A difference names its base version, and the leader refuses any other base. A restarted host draws new versions, and a requester that has missed 256 removals gets everything.
A digest for each list was the simpler option, but one growing replica would have resent all 700.

## One leader, or one for each zone

The divided design was not built, so its column is an estimate.

| | One leader and etcd | Three of each |
|---|---|---|
| Idle leader; its memory | 0.17 cores; 1.2 GiB | A third of that each |
| etcd's memory; a backup | 2.4 GiB after the creations; 112 MiB | A third |
| A failure of the leader or etcd | Stops all commands, and no I/O | Stops a third of them |
| A migration between parts | One swap | The record moves between two etcds: a new rule that fences, with its own recovery |
| A repair or grant | Sees every member | A volume that is moving has members in two parts, whose leaders must agree on a grant |
| The main job, a drain of 6% of the hosts | One thread for all steps | Three, unless the drained racks are in one zone |

The last row is the only gain that users would notice, and the two before it add rules that can lose data. One leader stays. If its thread saturates, the polls can move to another thread first: they need no shared state until a reply differs.

## Still open

- 108 drains ran once, before the harness's reports were cached and before the last two changes to the leader's indexes. The hosts' thread fell behind, hundreds of polls timed out each second, and the leader's thread used 0.8 cores.
  Preparations took 1.3 s at p50 and 6.7 s at p99, and one `status` 51 s. Two fifths of the leader's samples were the volumes of hosts that went down and up. The run needs repeating on an idle machine, and it shows that such flapping is expensive.
- While 120 patched hosts catch up, each repeated `maintenance --end` builds 700 layouts. That dominates the simulator's time for a batch, and would load a real leader too.
- Cycles by drains take twice their bound, as before: 1.6 times in the first three batches, and more once stores reach 80%. I changed nothing there.
- etcd walks all remaining keys for each page of a snapshot, so a backup's cost is quadratic in the pages.

[real-fleet.md](real-fleet.md#1800-real-daemons) answers this question with 74,881 volumes. **For separate machines:** do 1,800 real daemons with 139 volumes each serve within 60 s of a power cut, and do uninvolved guests keep their p99 during 108 drains? Simulated hosts cannot show either.
A restart is 500,000 swaps and about a million TLS handshakes; 28,800 volumes took 27 s, so I expect a miss. The steps of `bench.fleet` in [scale.md](../docs/scale.md#running-it) run it with `--volumes-per-host 139`, on 225 machines with eight hosts each.
