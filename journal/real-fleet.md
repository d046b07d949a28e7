# 600 real daemons

## Problem

600 hosts had run only in simulation, and 200 only on one overloaded machine, where a restart still deleted replicas
([etcd-overload.md](etcd-overload.md)). [A later section](#figures-from-48-to-600-hosts) describes the set-up and has the final figures.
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

## Figures from 48 to 600 hosts

In these runs each host was connected to every other one, and its reports listed all its replicas. Neither holds today, so the rows of sockets, memory and the leader's cores are outdated.

| Part | Set-up |
|---|---|
| Machines | 8-core VMs with eight hosts each, in up to 15 domains. Three more run etcd and the placement service. The smaller fleets used a part of the same VMs. |
| Network and disk | Tunnelled, with a round trip of at least 2 ms. A VM's hosts share one virtual disk, which syncs a write in 0.3 to 1.1 ms when idle. Speeds differ between VMs and runs by up to a factor of two. |
| Hosts | The defaults of [a deployment](../docs/deployment.md), with one preallocated store of 800 MiB, 54% full. |
| Volumes | 48 on each host, attached, of 50 to 500 GiB. Each holds **only 3 MiB** of checked data, so these runs test the control plane and not the copy rate. |
| Guests | Two on each host, each with 50 writes/s and 50 reads/s of 4 KiB. A host that will be drained also has a database with 2,000 writes/s. |
| Drains | 6% of the hosts at once, each on another machine. A host migrates one VM at a time, with 0.5 s between preparation and switchover; without data, with none. |

### From 48 to 600 hosts

Bold figures miss their target.

| Measure | 48 hosts | 200 hosts | 600 hosts | Target at 600 |
|---|---|---|---|---|
| Requests/s per host: mean, and range of three runs | 1,408; 1,290 to 1,546 | 1,281; 1,222 to 1,323 | 1,197; 1,171 to 1,220 | |
| The mean against 48 hosts | | 91% | **85%** | 90% |
| Uninvolved guests' write p99 before / during the drains, ms | 16.5 / 19.4 | 13.2 / 16.5 | 18.2 / 20.3: **1.12 times** | 1.1 times |
| Their read p99 | 6.4 / 5.0 | 4.0 / 4.8 | 4.7 / 5.6: **1.20 times** | 1.1 times |
| Their slowest write before / during, ms | 58 / 74 | 101 / 84 | 107 / 71 | |
| `prepare-migration` p50 / p99, ms | 77 / 139 | 68 / 128 | 91 / **154** | 100 |
| `migrate` p50 / p99, ms | 24 / 58 | 26 / 65 | 29 / 70 | |
| Drains of empty volumes; with data, s | 5.8; 30 | 11; 30 | **20.9**; 40 | 20 |
| Volumes below three copies in any `status`, sampled each second of those drains | 0 | 0 | 0 | 0 |
| All volumes serve after a domain's restart, s | 1.3 | 1.8 | 3.1 | 10 |
| The same after a restart of all hosts | 2.3 | 4.7 | 15 | 60 |
| The same after a power cut, etcd's included | 2.4 | 5.8 | 27 | 60 |
| Replicas deleted by these three restarts | 0 | 0 | 0 | |
| A host's median sockets; proportional memory, MiB; cores | 282; 66; 0.19 | 711; 85; 0.18 | 1,564; 117; 0.19 | |
| etcd writes/s before / during the drains | 5 / 110 | 20 / 575 | 60 / 693 | |
| Cores of the busiest etcd member, before / during | 0.07 / 0.45 | 0.11 / 1.3 | 0.22 / 1.7 | |
| Cores of the placement leader, before / during | 0.04 / 0.19 | 0.12 / 0.66 | 0.21 / 0.90 | |
| Memory of an etcd member; of the leader, MiB | 101; 51 | 257; 111 | 462; 273 | |

- Throughput is that of one guest on each host for 10 s, with reads and writes in equal shares at depth 8. Latency limits it, not the processors.
- A guest is uninvolved if no drained host has a copy of its volume. Its figure is the median of those guests' p99 over 20 s.
- A command's time is that of the whole `remora` process. The VM is suspended during `migrate`, so that is no measured pause.
- A restart follows a SIGKILL or the loss of unsynced writes. It counts from the daemons' start to a write and a read on the last volume.
  The largest fleet then had 592 hosts, because of the faults below. After all tests its etcd members had up to 1.3 GiB resident.

### Faults at 600 hosts

During another 36 drains, a machine was destroyed after 5 s, a domain was partitioned from 8 to 23 s, and the leaders of etcd and
of the placement service were killed after 12 s and restarted after 27 s. After 39 s the lost hosts' volumes were attached elsewhere,
and their replicas replaced. The restarts and the power cut followed.

| Measure | Result |
|---|---|
| Checked reads of all guests' runs; wrong ones | 17.9 million; 0 |
| Time of the drains | 68 s |
| Slowest write inside / outside the partitioned domain | 17 s / 4.3 s |
| Commands that failed and were repeated | 43, beside 1,728 migrations |
| Requests recorded on 592 further volumes around the power cut; violations of linearizability | 690,000; 0 |
| Volumes with their expected content at the end | 28,800 of 28,800 |
| Volumes with three equal copies, of those that `volume verify` compared | 1,800 of 1,800 |

The destroyed machine's 16 running guests lost their expected content, and were checked anew from then on.

## 64 hosts on one machine

```sh
remora dev up --nodes 64 --replacement-delay 600
remora-bench maintenance --method drain --hosts host0,host1,host2,host3 --batch-size 4 \
  --volumes-per-host 48 --size 64MiB --neighbour-size 2MiB --warm-up 2 --duration 3 --polling off
```

Four hosts are drained at once. The 48 VMs of each are prepared at the same moment, and later switch
over at the same moment. The database writes 20,000 times a second, and the other 191 VMs write and read
7,000 times together, skewed by rank. The machine has 32 cores.

One disk cannot sustain that for 64 stores. "Light" is a tenth of the load:
`--write-rate 2000 --read-rate 100 --neighbour-rate 20 --memory-copy-time 3`. The disk rows also have
`dev up --copy-rate 8MiB`, and their sockets on tmpfs. Each row is one run.

| Store, load | Wrong reads | Pause p50 / maximum, ms | Database write p99 before / during, ms | Neighbours' slowest write, ms |
|---|---|---|---|---|
| tmpfs | 0 | 14 / 28 | 1.3 / 71 | 25 |
| tmpfs, `--polling on` | 0 | 14 / 27 | 1.1 / 72 | 24 |
| The same again | 0 | 17 / 39 | 2.0 / 80 | 31 |
| One disk, light | 0 | 20 / 35 | 1.3 / 11 | 27 |
| One disk, full | 0 | 100 / 157 | 21 / 860 | 139 |

The pause meets its 50 ms unless the disk is overloaded. That includes the light load with a memory copy
of 0.5 s, whose switchovers closely follow the start of 192 copies: the longest pause was then 230 ms.

Every run **missed** 1.2 times the p99. On tmpfs the database falls behind while the 192 migrations are
prepared. For 0.3 to 0.5 s the commands, etcd, the TLS handshakes of the copy connections and the 64
reactors occupy about 25 cores. The guest and its hosts then wait for a core, and the owner's reactor is
saturated. From the third second on, the p99 is near its level before the drains.
[The journal](migration-pause.md#stalls-outside-the-pauses) has the traces.

# 1,800 real daemons

## Question

With simulated hosts, 108 drains saturated the harness before the leader, and `metadata recover` never finished at full size. One machine cannot hold 1,800 daemons
with 250,000 attached volumes: six such daemons use 0.07 cores each while idle. So, on separate machines:

1. Do `prepare-migration`, the leader's thread and the uninvolved guests hold their targets during 108 drains?
2. Do a host's sockets and memory stay within 1.5 times those at 200 hosts?
3. Do all volumes serve within 60 s of a power cut, and does `metadata recover` take under five minutes?
4. Is every read right through a lost machine, a partitioned domain and both leaders' deaths during the drains?

The 200 hosts of question 2 run first. Their processor use decides how few machines can hold 1,800.

[docs/scale.md](../docs/scale.md) has the set-up and the results. All figures are from single runs.

## Loss probes congested the network

The first 200 hosts, 20 on each machine of eight cores, stopped creating volumes at 5,900 and never became healthy. The mean TCP round trip reached 640 ms.
Each call that took over 1 ms sent keepalives after 1, 3, 7, ... 127 ms ([bad-links.md](bad-links.md)), and each was answered. So a slow network received up to eight times the packets. Loopback never shows that.

| First probe after | A restart of those hosts |
|---|---|
| 1 ms | 2,409 critical volumes after 35 s, and 1,653 after about 55 s |
| Twice the connection's recent latency | 82 after 20 s, and none after 30 s. The tunnels stayed saturated. |
| **The same, and at least 32 ms for a heartbeat** (a08cdd81) | Not repeated. With eight hosts on each machine, 200 hosts then created 27,800 volumes. The two changes were not separated. |

Heartbeats leave in bursts, so their latency varies too much for an estimate. The costs: a lost heartbeat is noticed after 32 ms unless a request follows it, and a connection whose recent
latency exceeds 32 ms sends no probe and relies on TCP. Latency under packet loss was not measured again.

## Why the run had 74,881 volumes

I had expected the 550 creations a second of 600 hosts, and got about 180. etcd received 7,100 calls a second, and about 4,500 of them were the two calls of the restore check.
A daemon repeats that check after 250 ms, so a host with one request a second triples its calls. The three members' tunnels were near their limit.

| Attempt | Outcome |
|---|---|
| Twelve concurrent creations on one host, so that its checks are shared | 170 to 210 a second, with timeouts |
| Restarting the hosts with a check that is valid for 60 s, for the set-up only | A mistake: the restart took 272 s, and no time remained to create more. The volumes were filled with that build, and the histories recorded. All other figures have the shipped 250 ms. |

The hosts of the two sizes thus have different numbers of volumes. Per volume, a host has 10.1 sockets at 200 hosts and about 11.7 at 1,800.

## Restarts

| Start of 1,800 hosts | Outcome |
|---|---|
| At once, beside a running etcd, with that set-up build | 272 s. For over two minutes the placement service had no lease. Each host moved its watches to another member about every 10 s, and the members' applies lagged in turn. |
| At once after a power cut, with a backoff between those moves (917b6c0d) | 6,685 of 74,384 volumes had served after 139 s, when I stopped it. etcd committed 300 to 500 proposals a second, and changed its leader four times. Its tunnels were saturated. |
| Then 20 hosts a second, and the placement service last | Healthy 174 s after the first start. etcd committed up to 2,400 proposals a second, and kept its leader. |

The backoff ends the repeated moves by construction, but **its gain is unproven**: the first two rows differ in more than that. It has two costs. A watch whose new member hangs stays there for 30 s to 4 minutes.
And the backoff also advances when the failover finds no stream to cancel.

My guess is that a reopened watch is expensive because it starts at an old revision, from which etcd scans. I did not profile that.
The remedies to try are hosts that stagger their own start, one stream for a host's watches, and a restore check within each transaction.

## Drains

The leader made 130 to 170 member changes a second, against 1,200 with 600 hosts. That fits eight slots at 55 ms a step, so the pacer was probably reduced all the time: one step above 250 ms suffices for that.
I did not confirm it. A share of slow steps would be a better signal than any one.

The guests' write p50 was 39 ms, against 3.6 ms for a single guest, and 31 ms with a fifth of their writes. So I repeated the drains with that lighter load, but the first 108 had not ended.
That pair compares 108 drains with 216: the write p99 was 56 ms in both, and `prepare-migration` had a p99 of 3.0 s. I ended all waits for drains by hand. The removal of the destroyed hosts had not finished either.

## Recovery

Of the 258 s, the survey took 30, the seal 33, and the writes 195. While the metadata was frozen, etcd received 12,000 calls a second, presumably each host's poll of the generation with its restore check.
The recovery wrote only 1,100 keys a second beside them. At that rate 250,000 volumes need 11 minutes. I did not measure when the volumes served again.

## Faults at 1,800 hosts

While 216 hosts were draining and 24 more migrated their VMs, a machine was destroyed, a domain was partitioned for 15 s, and the leaders of
etcd and of the placement service were killed for 15 s. One guest on each host made 40 requests a second. Three more machines were lost afterwards, unplanned.

| Measure | Result |
|---|---|
| Checked reads during the faults; in all runs of guests; wrong ones | 2.5 million; 13.8 million; 0 |
| Slowest write; the slowest of nine in ten uninvolved guests | 18 s; 0.15 s |
| Commands that failed and were repeated | 52, beside 1,082 migrations |
| Volumes with their expected content afterwards, of those checked on the 221 surviving machines | 71,588 of 71,588 |
| Requests recorded on 1,800 further volumes up to the power cut; violations of linearizability after it | 2.5 million; 0 |
| Volumes that `metadata recover` left unproven | 1, which had three members on lost machines |

# 600 real daemons after the fixes of K24 and K25

## Question

Both fixes were shown only with 16 daemons or in a simulation, and the scheduler, the copy control and the pacing have all changed since the last run on separate machines.
One machine cannot hold 600 daemons with 28,800 attached volumes, so on 75:

1. Do all volumes serve within 60 s of a power cut of every machine (K24)?
2. Do 36, and 108, concurrent drains end (K25)?
3. Is every read right through both?

## Results

The set-up was that of the 1,800 hosts, with 75 machines of four cores in 15 domains, and 48 volumes of 512 KiB on each host. The build was c70618da. Each figure is from one run.

| Step | Result |
|---|---|
| 108 drains without guests, 5,184 migrations | The first ended after 37 s, half after 67 s, the last after 80 s. etcd made 1,740 writes a second, and the leader's thread used 0.81 cores. `prepare-migration` had a p50 of 225 ms and a p99 of 574 ms. |
| 36 drains beside 1,236 guests | 35 ended after 66 to 91 s. The driver of the other one stopped: it repeated a `migrate` whose outcome was unknown, and that was refused, because the volume was no longer handed to that host. 58 commands were repeated, nearly all after a timeout. None of 5.0 million reads was wrong. |
| Power cut of all 78 machines | Half of the hosts served all their volumes after 30 s, 90% after 38 s, and the last after 53 s. All 28,800 volumes had their content, and the 1,800 that were compared had three equal copies. |
| A second power cut, untimed | 1.27 million recorded requests on 600 volumes were linearizable, and the same checks passed. |

So both targets hold at 600 hosts. 1,800 were not run again. The power cut took 27 s in the earlier run, whose machines had twice the cores.

**The guests' latency measures these machines.** With 1,200 guests of 100 requests a second and no drain, a plain synchronous write to the shared disk took 23 ms on the median machine, and the TCP round trip 11 ms.
The guests' write p50 was 36 ms, about their sum. The tunnel used 0.4 cores of a sampled machine, and the hypervisor took up to 63% of one machine's CPU time. The databases reached at most 1,500 of their 2,100 requests a second, and fell seconds behind.
Whether the disk or [the delay window](delay-window.md) limited them was not separated.

**Not traced.** During the 36 drains, `status` showed up to 34 critical volumes, 20 of them with `volume_copies_critical`, and 508 degraded ones. All were healthy afterwards. I presume members on the starved machines,
but I did not keep the samples' volumes, so this run does not show that no relocation caused it. During the 108 drains, five hosts were down in one sample of 38 and one in another, with 205 critical volumes, nearly all because their owner was down.

**My faults.** The first histories were in the directory that loses unsynced writes, so the checker reported every written sector. The second cut emptied the driver's pid files, so etcd did not start, and the repeated start had no sockets to time.
