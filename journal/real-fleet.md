# 600 real daemons

## Problem

600 hosts had run only in simulation, and 200 only on one overloaded machine, where a restart still deleted replicas
([etcd-overload.md](etcd-overload.md)). [docs/scale.md](../docs/scale.md) describes the set-up and has the final figures.
Each figure here is from one run with 600 hosts unless it says otherwise. Runs 1 and 2 had different VMs.

## The driver

`bench/fleet` replaces two drivers that needed a dev cluster, whose etcd has one member and so no leader to lose.

| Option | Outcome |
|---|---|
| A coordinator with an agent on each machine | Not built. Independent steps with a common start time need only a way to run a command everywhere. |
| A running guest on all 28,800 volumes | Not built: 384 load generators on 8 cores would measure themselves. All volumes hold checked data, and two on each host run. |
| Polling `host list` for arriving VMs | Rejected: 1,200 commands/s. The driver reads its own daemons' metrics. |
| `remora-bench` through the power cut | Impossible, because its expected content is in memory. The fault harness's client records each request first. |

My own faults cost three runs. Eight daemons shared one runtime directory, so the first restart "served" no volume in 20 ms.
Return migrations overlapped a drain. And 36 machines listed all hosts just before the drains, which occupied the leader for about
4 s: **every drain time and p99 below, except those of the last row, includes that.**

## Drains of empty volumes

36 drains are 15,500 steps and 1,728 migrations. Each host migrates its volumes back to back, so 36 commands are always running.

| Run | Steps in flight; while commands run | Other changes | Drained, s | Prepare p50 / p99, ms |
|---|---|---|---|---|
| 1 | 8; 1 | None: the previous defaults | 74 | 130 / 267 |
| 1 | 128; 1 | A preparation starts from the cached record | 26 | 94 / 200 |
| 1 | 64; 64 | The same | 23 | 149 / 265 |
| 2 | 64; 8 | The same, and a new scan of all hosts in each batch of admission checks | 32 | 144 / 204 |
| 2 | **64; 8** | Also 25 ms between those batches, and no listing by the driver | 21 | 110 / 185 |

- A step takes about 35 ms here, so eight slots meant 230 steps/s. They had been tuned on loopback. With 64, the leader's thread is
  saturated at 1,200 steps/s. A step that times out now reduces the slots; otherwise a hung etcd would get 256 new steps a second.
- The destination checks a request against etcd anyway, so the leader's two reads before a preparation proved nothing. The second row
  has its gain, together with more slots. With 48 hosts, three sets of VMs gave a p50 of 79 ms before, and 55 and 79 ms after: the VMs differ by as much.
- Admission had 19% of the leader's samples, and ran in nearly every iteration of its event loop, of which a command needs several.
  The rest of the profile is flat. Two of the catalog's trees became hash tables; that was not measured alone.

The targets of 20 s and 100 ms are both missed in this test. The next gain is fewer steps: a drained copy takes three, to promote the
spare, add a spare and remove the copy, and a drained spare two. If the owner could add and remove in one swap, they would take two and one.
Partitioning the leader or etcd was not built.

## Spares on one host

After the first drains, one host had 729 replicas and the median was 196. Later drains promoted spares and filled a store to 80%, against a mean
of 55%. A spare adds 256 MiB to a host's load and a copy about 100 GiB, so the least loaded host stayed so for hundreds of spares. Volumes of
1 GiB had hidden that. A limit of three times the mean gave at most 348 replicas. A lower one would also keep spares from the hosts that a patch cycle
has just emptied, which need them.

## Restarts

I expected the restart to be the hard part. It needed no change: in run 1 all volumes served 21 s after a restart of all hosts, 24 s after a power
cut and 2.9 s after a domain's restart, and no replica was created or deleted.

The needless changes come from the way **down**. Planning paused while many polls timed out, but a killed daemon refuses its connection. Run 1
requested 981 spares in the second of the kill, from owners that were already dead. If the kill takes seconds, as on one machine, the
survivors apply such requests. Every failed poll now counts. Killing 200 simulated hosts in 2 s changed 265 records before, and fewer than 20 now.

With real hosts, the kill now requests 12 spares. With 48 hosts it still requests about 600, none of which is applied, because the first 15 hosts are a third of the
fleet. Killing 592 hosts over 10 s added 5 spares in the first second, and deleted 5 replicas later. Those volumes really had lost two members while their owner ran.

Pausing after 16 *changes*, instead of while 16 hosts are down, failed an existing test: the first 15 hosts that return got spares.

An instance that starts after the hosts have registered saw no restart, and gave no grace period. No run hit that, because the instances took as
long as the hosts. Reports now carry the uptime.

## Throughput and latency

Both miss their targets, and I did not find the cause. The same six VMs gave 1,225 requests/s per host as a part of the 600 and 1,408 alone, where three
runs ranged from 1,290 to 1,546. A daemon's CPU use was the same. The VMs may share physical machines and disks, and each has tunnels to 77 peers instead of 8.
Independent small clusters on all 75 VMs would separate that from the product; I did not run them. The write p99 during the drains was 1.02 times that before in
run 1, with one step in flight beside commands, and 1.12 times in run 2, with eight. Each is one sample.

## Other observations

- **Open:** 592 concurrent `volume verify` commands saturate the leader, because each sends at least 768 calls however little the volume holds. All 28,800 had not
  finished after three minutes. When all hosts also restarted, the leadership changed twice in 3 s. The commands need a queue.
- **Open:** the leadership also changed three times in 9 s during the plain restart of 592 hosts, presumably because etcd delayed the renewals of the 3 s lease.
- `status` showed up to 17 volumes as `volume_state_unknown` during migrations. The source had promoted the destination and released the volume between two polls.
  Three verified copies now suffice.
- 600 clients that create and attach volumes without pause get 550 volumes/s, at about 0.5 s per command and with no failure.
- When the placement service starts, 600 command sockets reconnect at once, and it rejects hundreds beyond its 512 pending handshakes. They retry.
- A restart logs about 60,000 warnings that a member's store is not open yet.

# 1,800 real daemons

## Question

With simulated hosts, 108 drains saturated the harness before the leader, and `metadata recover` never finished at full size. One machine cannot hold 1,800 daemons
with 250,000 attached volumes: six such daemons use 0.07 cores each while idle. So, on separate machines:

1. Do `prepare-migration`, the leader's thread and the uninvolved guests hold their targets during 108 drains?
2. Do a host's sockets and memory stay within 1.5 times those at 200 hosts?
3. Do all volumes serve within 60 s of a power cut, and does `metadata recover` take under five minutes?
4. Is every read right through a lost machine, a partitioned domain and both leaders' deaths during the drains?

The 200 hosts of question 2 run first. Their processor use decides how few machines can hold 1,800.
