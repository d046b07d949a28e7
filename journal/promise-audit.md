# Audit of the promises

Each release was audited by a model that wrote none of its code. The result for operators is
[docs/guarantees.md](../docs/guarantees.md).

## Release 0.5.0

The last commit checked is **917b6c0d**. Recorded histories on one machine had 6.0 million successful requests, and no lost write, wrong read, second owner
or wrong snapshot. The audit found [one loss, one stall and one spurious failure](#findings-in-050), and fixed them. The loss came from reading the code, not from a random fault.

### Promises and results

| Promise | Check | Result |
|---|---|---|
| An acknowledged write is durable on three hosts. | Histories across power losses, and across two wiped hosts in a round | No violation |
| A read returns the latest acknowledged write. | Each sector is linearizable, over NBD and vhost-user-blk. | No violation |
| Only the current epoch's host writes, and its requests do not fail. | Former owners' clients keep sending, and got 2.4 million errors. | No violation |
| After the faults there are three equal copies, and no leaked replica. | `volume show` and `verify` after each round | **A stall**, once |
| Reports that arrive as deltas are complete. | After 55 rounds, each host's replica count and attachments equal the volumes' records. | Met |
| A snapshot holds every earlier write, survives like the volume, and never changes. | It enters the history as a read of every sector during its command. All its reads must be equal. | No violation in 869 snapshots, read 808 times through an attachment and 492 times as a stream |
| The snapshots of one command are of one instant. | No included write began after an omitted one was acknowledged. | No violation in 159 groups of several volumes |
| A rollback restores the snapshot, and an export is of one instant. | A write, or a read, of every sector | No violation in 271 rollbacks and 245 exports |
| A clone or received stream starts with the snapshot's content. | That content is the initial state of its own history. | No violation in 141 clones, with 33 flattens, and 13 received streams |
| A parent outlives its clones. | Random deletions; scripted commands after an unnoticed rollback of etcd | **A loss** in a scripted case |
| Shedding a log loses nothing. | Up to two hosts are killed, and wiped while the round's budget lasts, within 2 s after a member is shed. | No violation in 26 such kills; 62 sheddings in all |
| Recycling and cleaning lose nothing, and a full store only delays. | Preallocated stores of 136 to 400 MiB | No violation; at least 15.7 GiB recycled and 39 GiB cleaned |
| An upgrade from 0.4.1 closes no connection and fails no request. | 45 s of faults on fafb015, activation under load over about 2 s, and then all faults | Met 4 times |
| A hot-plugged volume follows its domain. | 105 random steps under libvirt, on both frontends: plugs, migrations, aborts, daemon crashes, and commands that race with them | Each read was current, and no attachment leaked. |

### Method

`tests.faults.deployment_harness` was written for this audit; [CONTRIBUTING.md](../CONTRIBUTING.md#on-a-deployment-with-snapshots) describes it. It has three etcd
members, two placement instances, and seven hosts in two zones. Stores were on tmpfs, except in 18 rounds on ext4 over a disk that drops unflushed writes.
In 31 rounds `remora-bench` also offered 200 to 1,000 writes/s of up to 128 KiB, and checked its reads; those requests are not counted.
Other work kept the load average of the 32 cores between 50 and 190, so the audit says nothing about latency.

| Runs | Rounds | Successful requests |
|---|---|---|
| The deployment harness, from f8048bc1 to 726cf228 | 62 | 4,386,195 |
| The same after the last fixes, on 40af3eba and 917b6c0d | 16 | 1,059,554 |
| `tests.faults.harness`, with two devices in each host, from f8048bc1 to 726cf228 | 19 | 576,325 |

| Faults in the deployment harness | Count |
|---|---|
| Kills of one process; of three or more; of hosts under congestion | 295; 84; 51 |
| Power losses of one or two hosts; of three or more | 105; 146 |
| Those of them that dropped unsynced writes | 65; 79 |
| Partitions, also one-way and partial; lossy links; limited links; congestion of all hosts | 232; 49; 44; 117 |
| Pauses; planned restarts; reloads; drains; maintenances | 88; 22; 44; 67; 20 |
| Disks wiped; rolled back; with bit rot; failing; slow, throttled, hung or full | 50; 17; 10; 16; 39 |
| Losses of etcd's data; rollbacks of its three data directories | 59; 39 |

The counts omit rounds that failed: the stall below, and three faults of the harness itself. In one, the volatile disks' servers ended with the thread that
had started them. In two, its stream decoder took a new field of the header for data, which looked like garbage in unwritten sectors. Those seeds passed afterwards.

Two broken builds checked the harness, and each failed in its first round. Without `RWF_DSYNC`, reads never returned after the power losses. Without the
stamp at a cut, `volume verify` found unequal copies. So neither reached the history checkers, which have only their unit tests for snapshots.

The refactoring of the rules for destroying a copy (74b55512) and of the backoffs (517b0d86) was read, and no change of behaviour was found.

### Findings in 0.5.0

| Finding | Cause | Fix |
|---|---|---|
| **A clone lost its inherited blocks.** etcd is rolled back, unnoticed, to before a volume's first snapshot and its clone. `volume delete` of the parent then succeeded, in 3 of 3 runs. | A deletion proved the list of snapshots only if the record had one, and never with `--force`. An empty list is as unproven as any other. | cdd033b8 asks the members in every deletion. Its review by another model found the same gap in a flatten, fixed in 40af3eba. |
| **Drains and locality copies stalled after `snapshot attach` or `detach`**, until something else changed the volume's record. | These commands change the record without a new `snapshots_version`. The owner kept its old revision, and refused every member change. | f9885d7f. Afterwards a drain finished after each of 20 commands, for attached, detached, prepared and just migrated volumes. |
| **`volume salvage` failed** in 1 of 40 runs of a test. | Inferred from the logs: the owner's last commit point arrived between a member's report and the read of its tail. | d4b24190 surveys again. 200 of 200 runs passed. |

The stall appeared in only one round, because most volumes change their owner every few seconds, which hides it. The simulator never attaches a snapshot.

The first attempts at the loss failed, because a host noticed the rollback within a second: the creation of the clone's replicas had written its
watermark. It took a clone in another zone, whose hosts stayed paused.

A strict proof before every deletion was rejected. It needs three witnesses, and `--force` exists for volumes that have lost them.

After an unnoticed rollback, a snapshot of a volume whose attachment etcd had lost was not acknowledged, and a clone of a deleted snapshot was refused.
A failed `volume rollback` kept the content, and left its attachment.

### Not covered in 0.5.0

- The 50 ms pause and other timings, separate machines, power loss of etcd's disks, and volumes above about 50 MiB.
- `min_durable_copies` was not sampled during relocations, and the deployment harness does not require a local copy.
- Zones were only configured: no check tested where members are, and no whole zone was lost.
- Stores were nearly full often enough to refuse snapshots, but nothing checked which volumes an allowance stops.
- The random rollbacks of etcd were made while daemons ran, which normally notice them. An *unnoticed* one in the middle of a `snapshot` command was only reviewed in the code.
- The upgrade used signals, not the package. Whether any I/O thread was saturated, and so sent on its workers, was not recorded.
- Two losses remain after an unnoticed rollback of etcd, as [docs/clones.md](../docs/clones.md#limits) states: the operator first removes every clone that the old state lists,
  or three of the parent's hosts are silent.
- If every member was replaced since the old state, none answers the deletion's check. The reviewing model saw `volume delete` succeed in 3 of 4 such runs; the clone
  was intact after the recovery in all 4.

## Release 0.4.0

The last commit checked is **9809d87**. Recorded histories on separate machines had 3.8 million successful requests,
and no lost write, wrong read or second owner. **Two promises were violated** on that commit:

- [The pause exceeds 50 ms](migration-pause.md#across-a-network) with a round trip of 3 or 5 ms, mostly with `volume migrate`.
- After a failed unprepared `migrate`, [`volume show` can name the wrong owner](#a-failed-migration-appears-2-s-later) for 2 s.

The method is that of [the earlier commits](#earlier-commits-of-040): seven hosts, three I/O threads, both frontends and
volumes of 500 GiB. They had data in 24,000 chunks; in 15,000 on the nearly full stores, and in 3,000 in the scripted cases and
the runs for promises 28 and 30 to 32. The round trip was set to 3 ms after the first row, and the replacement delay was 8 s.

| Concurrent runs | On all of them | Successful requests |
|---|---|---|
| Direct handovers; absent owners; exports; mixed, with 12 of 14 stores of 104 MiB nearly full | | 592,122 |
| Mixed, on cleaning stores; two hosts wiped; mixed, with slow, throttled, hung and full disks | Power loss of one host 1, of all 2, once with etcd (only a kill in the third run); 2 partitions, 1 one-way | 1,243,370 |
| Direct handovers twice; absent owners twice | | 490,206 |
| The scripted cases, and a second machine that starts with the owner's name and certificate | | 182,749 |
| Direct handovers; exports | A disk at 300 IOPS; a host with 5% packet loss | 222,137 |
| No fault; etcd snapshots; direct handovers whose destination is killed | | 1,079,777 |

| # | Promise | Check | Result |
|---|---|---|---|
| 1, 3, 4, 7 to 9, 12, 14, 19, 20 | [As before](#the-promises) | The histories, with 32 rounds that wiped up to two hosts just after a migration, and 4 restores of etcd | No violation |
| 6 | Relocation never lowers the number of copies. | Samples of `min_durable_copies`, with migrations and drains only | 0 of 242 below 3 |
| 11 | Three equal copies after the faults | The end of each run | Met. No daemon exited by itself. |
| 28 | A direct handover keeps one owner and every write. | Source, destination, other hosts, etcd or the placement service, alone or together, are killed, paused or cut off; source and destination also reloaded or wiped. The hypervisor then waits, migrates again or forces an attachment. | No violation in 286 migrations, of which 65 failed. The fault was scheduled during the command in 158, and within 50 ms after it in 117. |
| 29 | A crashed daemon skips the lease wait safely. | SIGKILL of the owner under `remora-bench`, with 256 requests in flight on 1 MiB | No wrong or failed request in 140 crashes. From claim to service took a median of 0.17 s, and under 1 s in 139. |
| 30 | A volume is repaired while its host is down, and stays attached. | The host of two volumes is killed, paused or cut off for 24 s, 6 times. In 3, two more hosts are wiped after the repair. | Three copies after 10.1 to 13.0 s. The same clients wrote within 2.3 s of the host's return. |
| 31 | `host fence` fences every volume, and needs `--force` for a host that is up. | 5 fences of an absent host; 11 of a running one, first without `--force` | All 11 were refused without it. No request succeeded after a fence. |
| 32 | An export holds one instant, and every earlier write. | Two volumes are exported together during migrations, takeovers and mixed faults. One instant of the command must explain every written sector of both images. | All 58 exports, of which 34 were incremental and 13 took several passes. The check rejected a stale image, and images of two different exports. |
| 33 | A failed command begins no change later, and `volume show` tells whether it took effect. | Polls of `volume show` after failed direct handovers | **Violated** in 3 of 19 |

The second machine with the owner's name was accepted, and declared the first one's stores lost. The guest waited 49 s, until that
machine was stopped and the real daemon restarted. No data was lost.

A false alarm: one volume did not become local within 120 s. A power loss had killed the fault injector while the owner's disks
were hung. The volume converged once the fault was removed; it had one final scan, not two.

Not covered: QEMU, promise 2 with a fixed set of stopped hosts, the trace of syncs, rolled-back disks, bit rot, upgrades, maintenance grants,
`volume restore`, a power loss timed to a handover, and an etcd of several members.

### A failed migration appears 2 s later

The destination was killed during an unprepared `volume migrate`, and the command failed. After 16 of 19 such failures
the source kept the volume. After the other 3:

| Time after the failure | `volume show` | The source's guest |
|---|---|---|
| 0 to 2 s | The source as `owner`, with no `migration_destination` and no `wait_reason` | No error |
| From 2.0 to 2.2 s on | The destination as `owner`, twice while it was still down | Its requests fail. |

So a hypervisor that follows guarantees.md, checks `volume show` and resumes the source, gives its guest I/O errors. The inferred cause is that
the members have stored the handover, and the source waits 2 s for the record before it passes the volume on. Repeating the
`migrate`, or `attach --force`, always gave a working owner. The command now reports such a failure only once the
source knows the outcome; that fix has a simulator scenario, and was not audited.

### Read latency through a move

![Read p50 and p99 of each second through a migration, with and without copies](../docs/locality.svg)

A volume of 500 GiB had 2 GiB of random data. An unprepared `migrate` moved it to a host without a member, first after
`copies pause` and then, between the same hosts, with the default copy rates. Each case ran once. The round trip was set to 3 ms, and
measured 3.0 to 4.1. The machines are those of [the pauses](migration-pause.md#across-a-network).

A polling Python client on the owner's host sent 2,000 Poisson reads/s of 4 KiB over NBD, and compared each; none was wrong. It chose
chunks by Zipf's law with exponent 0.99, and blocks within them uniformly. There were no writes. Latency counts from the intended
send time, so the first second includes the pause, and 5 ms for the source's last reads.

| Read latency, ms | Seconds | p50 | p99 | p99.9 | Maximum | Worst one-second p99 |
|---|---|---|---|---|---|---|
| Data follows | -10 to 0 | 0.10 | 0.25 | 0.48 | 3.0 | 0.35 |
| | 0 to 1 | 3.6 | 62 | 69 | 70 | 62 |
| | 1 to 10 | 0.15 | 5.0 | 6.8 | 9.8 | 5.6 |
| | 10 to 40 | 0.13 | 0.40 | 2.4 | 21 | 13 |
| Copies paused | -10 to 0 | 0.18 | 0.94 | 3.0 | 9.8 | 1.5 |
| | 0 to 1 | 3.6 | 102 | 108 | 109 | 102 |
| | 1 to 10 | 3.7 | 8.7 | 16 | 18 | 14 |
| | 10 to 40 | 3.7 | 9.3 | 14 | 20 | 14 |

The copy took 10 s. Between seconds 1 and 2, 63% of the reads were local, with 8 to 22% of the chunks copied. With copies paused, none was.
The two baselines differ although their set-up is the same, and the slow second at 12 s was not traced.

## Earlier commits of 0.4.0

The last commit checked is **d140bf5**. Recorded histories on separate machines had 8.5 million successful
requests and no violation, 2.8 million of them on that commit. On 9bfa45a, `remora-bench` with 256 requests in flight
found **one violation of [promise 3](#the-promises)**, linearizable reads, which d140bf5 fixes.

Seven hosts had three I/O threads and two stores of 1.5 GiB each. The fault harness's clients reached both frontends
through a relay, and its hypervisor moved the volumes during random drains. Each volume had 500 GiB, with data in
24,000 chunks (3,000 in the scripted cases); the counts include that prefill and two final scans. In the first run of
each row with three, `remora-bench` loaded every host so that stores cleaned, one of its volumes in all 128,000 chunks.

| Commit | Concurrent runs | On all of them | Successful requests |
|---|---|---|---|
| 9bfa45a | Mixed; two hosts wiped, twice | | 1,024,267 |
| 9bfa45a | Mixed; planned; two hosts wiped | Power loss of one host 3, of two 1, of all 4, once with etcd | 1,504,115 |
| 9bfa45a | Planned; etcd snapshots; two hosts damaged | 4 partitions; 7 slow disks | 1,518,430 |
| 9bfa45a | No fault; mixed; two hosts wiped | A replacement delay of 600 s instead of 8 s | 1,497,807 |
| 9bfa45a | Scripted cases | | 161,498 |
| **d140bf5** | Mixed; etcd snapshots; two hosts wiped | Power loss of one host 1, of two 1, of all 2; 2 partitions, 1 one-way; 1 slow disk | 1,341,500 |
| **d140bf5** | Planned; no fault; two hosts damaged | | 1,271,769 |
| **d140bf5** | Scripted cases | | 160,319 |

| Check | Result on both commits |
|---|---|
| Migrate, wipe or damage two hosts within 0.5 s, `attach --force`, wait for `min_durable_copies` 3 | All 308 rounds recovered, 66 on d140bf5. Both hosts were members in 154. |
| Scripted: an etcd snapshot from before a drain; `map/` moved away on three hosts; a command that failed in a paused placement service; restarts of a prepared migration's source; omitted directories | No data was lost, and the owner wrote afterwards. |
| Samples of `min_durable_copies` below 3, with migrations and drains only | 0 of 959 |
| The end of each run | Three equal copies. No daemon had exited by itself. |

Not covered: QEMU, the 50 ms pause, the trace of syncs, rolled-back disks, bit rot, upgrades, and an etcd of several members.

### A planned restart repeats writes

The takeover after the owner's planned restart adopts the unanswered writes, and the new daemon repeats them.
On 9bfa45a, reads of a sector then returned A, B and A. With SIGHUP to the owner, this failed 10 of 32 times,
on both frontends:

```sh
remora-bench load --volume db --prefill --length 1MiB --depth 256 --write-rate 3000 --read-rate 1000 --duration 2.5
```

Histories with 200 requests in flight had 9 cases in 836,121 requests and 120 reloads. Each involved a write that
was unanswered across the restart. No read returned a value that an acknowledged later write had replaced.
A wrong guess: 5 requests in flight on one sector would reproduce it. 120 reloads did not, and the fault harness has 4.

Since d140bf5, reads wait for the repeated writes. The load then failed 0 of 122 times, with requests of up to 1 MiB,
and the histories had no case in 887,360 requests and 120 reloads.

## Release 0.3.0

The last commit checked is **73835c8**. Recorded histories of 38 runs on separate machines had 3.0 million
successful requests and no violation; 12 runs and 938,250 requests were on that commit. Reading the code found
**three violations of promise 26**, which scripts reproduced. One is fixed, and two are documented exceptions.
Each needs all three copies of a write damaged.

The earlier promises were checked again by [the method of 0.2.0](#method), with upgrades from a8bd6db, and
these in addition:

| # | Promise | Check |
|---|---|---|
| 26 | A damaged store is formatted only once its volumes have another copy. | Scripts damage every copy of a write, undo the damage, and read it. |
| 27 | A store survives a kill during its creation or start. | Four kills, 30 to 600 ms into a start, after a wipe, damage or an upgrade |

One request in a hundred had 64 KiB to 1 MiB, so that workers encrypted it. `remora-bench` loaded a volume of
192 MiB on its host, and one of 160 MiB that migrated between its loads, with writes of up to 1 MiB.

### Runs of the release

| Commit | Concurrent runs | On all of them | Successful requests | Requests after a fence | Violations |
|---|---|---|---|---|---|
| 1c7827b | Mixed; damage; etcd losses; upgrade | | 348,122 | 443,252 | 0 |
| a6b63eb, changed to clean small stores in batches | Mixed twice; damage twice | Power loss of all hosts 3, once with etcd | 278,491 | 315,519 | 0 |
| a51dc4c | Planned; mixed; damage; upgrade | 4 partitions, 2 of them one-way | 330,062 | 336,451 | 0 |
| a51dc4c | Mixed twice; damage; upgrade | Power loss of all hosts 3, once with etcd | 271,081 | 296,388 | 0 |
| a51dc4c | Damage; four hosts stopped; no fault; etcd losses | | 353,163 | 510,473 | 0 |
| a51dc4c | Two on tmpfs, with kills, pauses, restarts and 64 requests in flight | | 193,922 | 205,649 | 0 |
| a51dc4c | etcd losses twice; mixed; damage | Power loss of all hosts 2; 1 partition | 287,438 | 333,626 | 0 |
| **73835c8** | Planned; mixed; damage; upgrade | 4 partitions, 2 of them one-way | 306,886 | 310,413 | 0 |
| **73835c8** | Mixed twice; damage twice | Power loss of all hosts 3, once with etcd | 290,476 | 335,305 | 0 |
| **73835c8** | Damage; four hosts stopped; no fault; etcd losses | | 340,888 | 499,397 | 0 |

The runs of 73835c8 had 88 kills, 93 pauses, 115 planned restarts and reloads, 9 reboots under a grant,
78 drains, 5 recoveries of the metadata, and 749 attempted migrations of six kinds. Disks were wiped 4 times
and rolled back twice. 14 stores had a damaged, old or absent map, or a damaged log. Only runs of a51dc4c
drew failing disk writes.

| Promise, on 73835c8 | Result |
|---|---|
| 1, 3, 4, 7 to 10, 12, 14, 15, 17, 19 to 23, 25 | No violation in 456,700 acknowledged writes, 3,438 of them above 512 KiB, or in the reads. `remora-bench`: no wrong or failed request of 1.95 million. |
| 2: writes acknowledged while four of six hosts were stopped; writes that waited and then succeeded | 0; 12 |
| 5: pause of 100 first-write switchovers without other load, median and maximum | 16.0 ms, 32.9 ms. Writes between them took 7.0 ms and 53.8 ms, through the relay and the tunnelled network. |
| 6: samples of `min_durable_copies` below 3, with migrations and drains only | 0 of 593 |
| 11 | Every run ended with three equal copies, and with empty hosts after the deletions. No daemon exited by itself. |
| 16, 24; 18 | No fixed volume's client reconnected in the planned run; no grant was unsafe. |
| 27 | After 48 interrupted starts, every host ended with both stores. |

The simulator ran 94,000 seeds on a51dc4c and 10,000 on 73835c8. None failed, and 6 had no verdict. The stores
of its random seeds are too small to clean in batches, so 8,400 more ran on the changed a6b63eb, with no failure.
The checker again rejected all 600 [altered histories](#checking-the-checker).

A wrong guess: the driver expected `volume verify` to pass at once after injected bit rot. It correctly reported
blocks that no read had found, and passed once they were repaired. Later runs allowed that for the damaged host only.

### Violations of promise 26

| Finding | Resolution |
|---|---|
| **An outdated member counted as a copy.** One full member missed a write, and the three stores that had it were damaged. All three were formatted. | a51dc4c, with a scenario. The script now reads the write. |
| **A store with an absent map, or a truncated `MANIFEST`, is formatted without the check.** RocksDB accepts the truncation, and deletes the tables that it no longer lists. If an older checkpoint remains, the log is kept, but the newer tables are deleted. | Not fixed; devices.md states it. |
| **After a recovery without a backup**, no record lists a volume whose replicas were all damaged, so their stores are formatted. With a backup they are kept. | Not fixed; devices.md states it. |

By reading only, a51dc4c counted a host with two members of a volume as answering if either did. ba38b0b fixes
that, with a test. The scripts gave the same results on 73835c8.

### Changes to tests since 9c17041

| Change | Strictness |
|---|---|
| `tests/faults` | Unchanged |
| The ownership checker keeps the verdict after a lost takeover; the durability checker counts hosts instead of replicas that stored an epoch. | Stricter |
| Seeds that lose etcd inject read errors, and the simulated operator readmits a store. | Stricter: only a host whose store failed to open is readmitted. |
| Store tests expect damage to be reported, and not formatted. | Stricter |
| `SaturationTest` scripts its load, and requires pending requests and a new owner. | Stricter |
| Stream tests reach a worker by their size instead of a parameter. | As strict |
| Scenarios share their steps; integration tests wait for a state before the same assertions. | As strict |

Not covered: [the same as for 0.2.0](#not-covered) except the pause, the kernel trace of syncs, upgrades from 0.1.0,
etcd snapshots and `--lost` outside the simulator, and batched cleaning at a production size.

## Earlier commits of 0.3.0

The last commit checked is **a572080**. Recorded histories of 32 runs on separate machines had
2.24 million successful requests and no violation. Reading the code found **two violations of promise 22**,
which scripted scenarios confirmed and a572080 fixes. Neither lost data.

### New promises of 0.3.0

Promises 1 to 4, 6 to 12 and 14 to 21 were checked again by [the method of 0.2.0](#method), with upgrades
from a8bd6db in place of 0.1.0, and these in addition:

| # | Promise | Check |
|---|---|---|
| 22 | An attach, detach, migration or abort that reaches its host late does not undo a later one. | Histories across partitions and kills of the placement service; `DelayedCommandTest` |
| 23 | Batched etcd requests behave like separate ones. | Concurrent commands on five volumes in every run; review |
| 24 | A planned restart that closes its stores first still keeps promise 16. | The planned runs |
| 25 | Encryption on the worker thread changes no stream. | A saturating load; a round with `saturation_duration` zero; review |

### Runs of 0.3.0

| Commit | The four runs | On all of them | Successful requests | Requests after a fence | Violations |
|---|---|---|---|---|---|
| 7878fd7 | Mixed; etcd losses; planned; upgrade | 3 partitions | 285,151 | 340,519 | 0 |
| 7878fd7 | Mixed twice; etcd losses; upgrade | Power loss of all hosts 3 | 276,517 | 277,805 | 0 |
| 7878fd7 | Planned; etcd snapshots; etcd and two hosts lost; maintenance | | 282,803 | 287,987 | 0 |
| f706197, changed to be always saturated | Mixed; planned; four hosts stopped; no fault | | 277,302 | 324,295 | 0 |
| f706197 | Mixed twice; etcd snapshots; upgrade | Power loss of all hosts 4, at 6,000 IOPS; 1 partition | 231,018 | 242,378 | 0 |
| **a572080** | Planned; mixed; etcd snapshots; upgrade | 3 partitions | 294,345 | 341,092 | 0 |
| **a572080** | Mixed twice; etcd losses; upgrade | Power loss of all hosts 3 | 297,538 | 288,662 | 0 |
| **a572080** | etcd and two hosts lost; maintenance; four hosts stopped; no fault | | 299,484 | 396,317 | 0 |

The first eight rounds had 343 planned restarts and reloads, 50 reboots under a grant, 40 recoveries of the
metadata, and at least 37 disks that were wiped, rolled back or corrupted. Every run ended with three equal
copies. No daemon exited by itself, and `remora-bench` saw no wrong read.

| Promise | Result |
|---|---|
| 2, on a572080: writes acknowledged while four of six hosts were stopped; writes that waited and then succeeded | 0; 12 |
| 6, on a572080: samples of `min_durable_copies` below 3, without faults | 0 of 369 |
| 25, on f706197: wrong or failed requests of a saturating load | 0 of 3.79 million |

Four clusters on shared hosts rarely used the worker thread. So the saturating load had a machine to itself:
four hosts on tmpfs, two connections of depth 128, and 40 s during which the other three hosts were killed,
paused and restarted. It ran on six machines. Each owner's worker woke at least 12,000 times.

The simulator ran 30,000 seeds on 7878fd7 and 30,000 on a572080. None failed, and 13 had no verdict.

### Findings of the review

| Finding | Resolution |
|---|---|
| **A delayed `detach` ended a running guest's attachment**, after a migration and its abort had returned the volume to the same attachment. | a572080, with a scenario |
| **A delayed `abort-migration` cancelled a later preparation.** | a572080, with a scenario |
| A delayed resize or change of limits, and a command that reaches the placement service late, have no such check. Found by reading. | [Fixed](handover-and-takeover.md#commands-that-arrive-late), with scenarios |
| Since a572080, a `detach` that races with its owner's restart fails instead of being repeated, and an abort that races with a second preparation names the wrong cause. By reading only. | [Fixed](bugs/K13-commands-that-race-an-owner-change.md) by dae88d8e |

Nothing else was found in the changes to `src/replication`, `batching_store.cc`, `store_boot.cc`,
`store_set.cc` and `socket_stream.cc`.

**Seeds without a verdict.** 225e767 stays within its documented limit. 10ecfb9 leaves every acknowledged
write checked up to the recovery, but is less strict than recovery.md in two ways:

- It does not check that the one or two replicas which had stored a forced takeover were lost.
- Seeds that lose etcd no longer inject read errors, although only an unreadable store at a recovery is a limit.

An experiment ran 24,000 seeds of f706197, all with a loss of etcd and with read errors allowed. It kept the
verdict if a replica had stored the takeover and no disk was damaged. That applied twice, and neither seed
failed for that cause. Of the 68 seeds without a verdict, 47 had a takeover that no replica had stored.
Four seeds did not converge, each because a store that the recovery had not seen was kept and not erased,
as recovery.md states. So neither relaxation hid a defect in these seeds.

Not covered: [the same as for 0.2.0](#not-covered), the kernel trace of syncs, and upgrades from 0.1.0.

## Release 0.2.0

The last commit checked is **103a73e**. Recorded histories on separate machines had 4.37 million
successful requests, and **one violation that is not fixed**: a delayed duplicate of a `migrate` took a
volume from its owner. 1,144,000 simulator seeds found five more defects, which are fixed, and one
undocumented limit. No acknowledged write was lost in either.

### New promises

Promises 1 to 4 and 6 to 12 [of 0.1.0](#the-promises) were checked again, and these in addition:

| # | Promise | Check |
|---|---|---|
| 14 | vhost-user-blk has NBD's guarantees, and repeats exactly the requests in flight after a crash. | Half of the clients drive a ring with an in-flight region. Each request must complete once. |
| 15 | A ring's start completes a migration. A source that resumes takes the volume back only from a destination that has not written. | Both are ownership changes in the histories. |
| 16 | A planned restart keeps connections, fails no request, and skips the lease wait safely. | Runs without host kills, in which no fixed volume's client may reconnect; linearizability of reads |
| 17 | A device that is wiped, swapped, failing or corrupt costs only its own replicas. | Two devices in each host |
| 18 | Two grants that are unsafe together are never both given. | After each grant, every volume has two full members on hosts without one. |
| 19 | An acknowledged resize lasts, and its range reads as zeros. | Later clients use the acknowledged size without asking the server. |
| 20 | After etcd is emptied or restored, guests keep running. A recovery loses no write, brings back no owner, and can be killed and repeated. | Histories across all of these, also with two hosts declared `--lost` |
| 21 | Hosts upgrade from 0.1.0 one at a time, and keep their stores. | A build of 8220fb1 is upgraded under load. Most hosts are killed four times, 30 to 250 ms into a start. |

### Method

Eleven virtual machines: six hosts of 8 cores, one for etcd and the placement service, and four for
clients. Four clusters shared the hosts, each with its own client machine and faults, so a round is
four runs of 60 s. Each machine followed its own seeded schedule of `tests/faults/injector.py`'s
faults. Partitions and power losses hit all four clusters. Relays carried the guests' I/O, as for 0.1.0.

A cluster had four fixed and five moving volumes of 24 MiB or more, on devices of 640 MiB, and random
drains. Two of the clusters had a map cache of 1 MiB. `remora-bench` loaded two more volumes and checked
every read: 256 MiB through a relay, with its state kept across the faults, and 128 MiB on a host, at
20,000 offered writes/s. A run lost at most two disks, one of them by a rollback.

### Runs

"Mixed" is every fault of hosts, devices and etcd. "Planned" restarts each host about every 4 s, and loses etcd.

| Commit | The four runs | On all of them | Successful requests | Requests after a fence | Violations |
|---|---|---|---|---|---|
| 80b6b68 | Mixed; etcd losses; planned; upgrade | 3 partitions | 391,433 | 424,428 | 0 |
| 80b6b68 | Mixed; etcd losses twice; upgrade | Power loss of all hosts 3, of one 1 | 397,642 | 421,840 | 0 |
| 80b6b68 | No fault; four hosts stopped; maintenance; planned | | 430,644 | 488,384 | 0; one false alarm |
| 531896b | Planned twice; etcd losses; mixed | | 396,399 | 395,680 | 0 |
| 531896b | etcd and two hosts lost together, twice; etcd snapshots twice | | 406,950 | 534,095 | 0 |
| 531896b | Mixed twice; etcd losses; upgrade | Power loss of all hosts 6, at 6,000 IOPS | 329,287 | 351,766 | 0 |
| 4075424, with drafts of two fixes | Planned; etcd snapshots; etcd and two hosts lost; maintenance | 2 partitions | 380,099 | 382,778 | 0 |
| 26fb751 | Mixed twice; etcd losses; upgrade | Power loss of all hosts 3; 1 partition | 397,404 | 461,739 | 0 |
| 26fb751 | Planned; four hosts stopped; no fault; etcd and two hosts lost | | 451,392 | 541,384 | 0 |
| **103a73e** | Planned; mixed; etcd snapshots; upgrade | 2 partitions | 414,116 | 472,028 | **1** |
| **103a73e** | Mixed twice; etcd losses; upgrade | Power loss of all hosts 3 | 374,285 | 440,284 | 0 |

Together they had 554 planned restarts and reloads, 49 reboots under a grant, 68 recoveries of the
metadata, and 40 disks that were wiped, rolled back or corrupted. Every run ended with three equal copies.
No daemon exited by itself, and `remora-bench` saw no wrong read.

| Promise, on 26fb751 | Result |
|---|---|
| 1: writes with three logs synced before the reply, [by ftrace](#sync-before-acknowledgement) | 1,000 of 1,000 |
| 2: writes acknowledged while four of six hosts were stopped; writes that waited and then succeeded | 0; 12 |
| 6: samples of `min_durable_copies` below 3, without faults | 0 of 677 |

**The violation**, of promise 7, was in an upgrade run whose hosts still ran 0.1.0:

| Second | Event |
|---|---|
| 0 | `volume migrate --to host1`, while host1 is cut off |
| 2.2 | The placement service restarts, so the CLI retries. |
| 5.6 | The partition has healed, and the command succeeds. |
| 5.8 | `abort-migration` returns the volume to its source. |
| 7.0 | host1 takes the volume again, without a command. 21 requests of the owner fail. |

The history stayed linearizable. The inferred cause is that TCP retransmitted the stopped leader's request.
On 103a73e, too, neither `HostMigrationRequest` nor `HostAttachRequest` names the epoch that the leader
saw, so a host cannot refuse an old one. The fix is to add it. No test reproduces this yet.

**The false alarm.** A source's write was sent after its fence, and waited in its connection during a
planned restart. `abort-migration` then returned the volume to that attachment, and the write ran. That
is correct, but the checker took a fence as final. Since 57ba036 it allows this only for a write
without a reply, and only after the abort. A second model reviewer checked that change.

### Findings of the simulator

| Commit | Seeds | Failed | Without a verdict |
|---|---|---|---|
| 80b6b68 | 320,000 | 4 | 34 |
| 531896b | 320,000 | 10 | 28 |
| 4075424, with drafts of two fixes | 240,000 | 3 | 25 |
| 26fb751 | 144,000 | 1 | 8 |
| **103a73e** | 120,000 | 1 | 5 |

| Finding | Seeds | Resolution |
|---|---|---|
| **Use after free in a planned stop.** A disk read that completed after the services were destroyed wrote to their copy rate controller. | 21217603 | 1c871d0, without a scripted test |
| **Livelock of the daemon.** Two full members on the owner's host refused appends, and each one's next sync restarted the other at once. | 11366690 and four more | 103a73e, without a scripted test |
| **A takeover waited forever** for a store that was lost within the boot that its member recorded. | 11128573, 11615668; two more with that symptom | f1e69b9 |
| **A detached volume was never repaired or drained again**, after an old snapshot had removed it from the leader's cache during a command. | 11836691 | 05ac29b |
| **A rolled-back store stayed out of service** until a restart, because a recovery had just deleted the watermarks that its erase check reads. | 11604874, 21102936 | a4eb568 |
| **A former owner returned after a recovery.** A takeover had reached one host and written nothing; that host was wiped, and etcd rolled back. In the second seed it crashed before any host had stored its record. | 21707249, 41614330 | Not fixed; recovery.md lists it. The fix would make reads wait for three hosts. |
| A store that was unreadable at the first boot after a recovery counted as lost, and its daemon refused to erase it. | 11846055 | As recovery.md states |
| A migration was released just before etcd and the owner were lost, and the recovered volume was detached. | 31514536 | As recovery.md states |
| One host had a wipe, swapped mounts and a failing disk at once. Its intact store counted as lost, and was erased after the check for two other copies. | 11763605 | As devices.md states |

On 103a73e the simulator still reported the last four, at about one seed in 230,000.
[simulator.md](simulator.md#seeds-that-failed-on-documented-limits) says what became of each.

Wrong guesses: the first fix of the erase check waited only if it had seen etcd fail, and seed 21102936
needed no outage. Both regression tests at first passed without their fixes, and missed their windows.

### Not covered

The 50 ms pause and other timings, which [performance.md](../docs/performance.md) measures. QEMU,
libvirt and systemd's descriptor store under these faults. Missing mounts and full disks outside the
simulator. I/O limits, imports and exports. An etcd of several members. Volumes above 256 MiB, and so
a map of production size, under power loss.

## Release 0.1.0

A model that wrote none of the product or its tests listed what remora promises, read the code
against that list, and checked recorded histories on separate machines. The result for operators is
[docs/guarantees.md](../docs/guarantees.md). All runs together had 5.24 million successful requests
and no violation. Every check was repeated on 77bd4ba. After two more fixes to the placement service,
the histories were checked once more, on dbb1f94.

### The promises

| # | Promise | Check in this audit |
|---|---|---|
| 1 | An acknowledged write is durable on three hosts. | Histories across power losses and the loss of two hosts; kernel trace of syncs |
| 2 | With fewer than three hosts a write waits, and neither succeeds nor fails. | No write is acknowledged while three of five hosts are stopped |
| 3 | A read returns the latest acknowledged write, on any host, also on a prepared destination. | Per-sector linearizability, with two final reads of each whole volume |
| 4 | Only the current epoch's host writes. A former owner's reads and writes fail. | Former owners' clients keep sending; no two attachments succeed after each other's first write |
| 5 | A migration pauses for at most 50 ms. | 100 timed switchovers |
| 6 | Relocation and drains never lower the number of durable copies. | `min_durable_copies` sampled in a run without faults |
| 7 | An owner's requests may wait, but do not fail. A restarted daemon serves the same socket. | Five volumes whose owner never moves, each with one client for the whole run |
| 8 | A closed connection's write never overwrites a later connection's. | The checker's reconnection rule |
| 9 | An old or empty disk catches up before it answers. | Histories across wipes and rollbacks |
| 10 | Attached volumes work without etcd and the placement service. | Histories across their power loss, pauses and partitions |
| 11 | After the faults, each volume has three equal copies, one of them local. Deletion leaves nothing. | `volume show`, `volume verify` and `host list` after each run |
| 12 | A sector never holds another sector's or volume's data. | Each sector's content depends on its volume, index and write |
| 13 | Bit rot is repaired; failed and full disks cost only time; a hot chunk copies in one pass; a returning member copies only changes; bad input changes nothing; roles are enforced. | Not repeated here. `tests/integration` has a test for each. |

The targets for latency and recovery time are measurements, which `remora-bench` checks.

### Checking the checker

A valid recorded history was altered 100 times in each of six ways: a stale read, a lost write, a
corrupt read, a read of a later write, a fenced owner's write acknowledged, and such a write visible.
`tests/faults/checker.py` at 506a747 rejected all 600. It had two gaps:

- It accepted a source that acknowledged a write after the destination's first, if that preceded the
  hypervisor's fence event (2 of 2 altered histories). The audit added the second rule of promise 4,
  which needs no fence event and rejected both.
- After one failed command, the harness waives promise 7 for that volume. Hence the five volumes that
  never move.

The harness has had both additions since d745e8a.

### Method

Seven virtual machines: five hosts with 2 cores, one for etcd and the placement service, and one for
all clients. A byte relay on each host connected the clients to the guest sockets. So each history
has one clock and survives every fault, and clients still reach an owner that is cut off from its peers.

Stores had 512 MiB on ext4, thin until d15c541 and preallocated after it. The copy rate was 32 MiB/s
and the replacement delay 5 s. Besides the five fixed volumes, `tests/faults/hypervisor.py` moved four volumes every few seconds (three kinds of
switchover, two of abort, forced takeover, detach with attach), and hosts were drained at random.
Each volume had 24 MiB. Where the table counts its writes, `remora-bench` also offered 20,000 writes/s to
a 96 MiB volume and verified all of it every 10 s. Through the relay it reached about half that rate.

From 77bd4ba on, six volumes moved. Three of them only raced `attach --force` against the `migrate` of a
prepared migration, 660 times, because 676f2c2 had fixed such a race.

A power loss killed a machine's processes without closing their connections, and dropped unsynced
writes from the page cache. "All" includes etcd.

### Runs

| Commit | Faults | Ownership commands, drains | Successful requests (writes) | Requests after a fence | Bench writes | Violations |
|---|---|---|---|---|---|---|
| 506a747 | None | 85, 4 | 193,620 (93,987) | 86,766 | | 0 |
| 506a747 | Power loss of all 4, of one 3; partitions 13, 7 of them one-way; pauses 5 | 310, 15 | 693,326 (339,169) | 334,076 | | 0 |
| a121827 | Power loss of all 6, of two 2; empty disks 7, up to two at once and during a power loss of all; old disks 3, one undetected and together with an empty one; three hosts stopped 2; partition 1 | 430, 19 | 709,563 (344,899) | 408,090 | 1,575,345 | 0 |
| d15c541 | Two machines destroyed at once and replaced after 78 and 127 s; power loss of one 2, the first while those two were gone; partial partitions 2; a host with packet loss and a slow disk 1 | 420, 24 | 810,186 (394,965) | 544,849 | 2,417,630 | 0 |
| 8a78fff | Power loss of all 27, of one 19, about 3.5 s apart, on disks limited to 3,000 IOPS. Only the fixed volumes ran, by a mistake in the driver. | 0, 19 | 446,865 (223,851) | 0 | 900,934 | 0 |
| 8a78fff | Disks rolled back by 2 s: 8, 5 of them undetected. With each, two other hosts were down for 8 s, or one was down and one came back empty. SIGKILL of all 6 | 417, 19 | 593,224 (287,265) | 341,866 | 1,183,969 | 0 |
| **77bd4ba** | Power loss of all 6, of two 1, of one 1; empty disks 5; old disks 3, all detected; partitions 4, 2 of them one-way; pauses 2; two hosts stopped 1, three 1 | 846, 27 | 871,751 (407,258) | 651,761 | 1,594,625 | 0 |
| **77bd4ba** | None | 71, 2 | 112,627 (53,544) | 63,609 | | 0 |
| **77bd4ba** | Undetected rollbacks 3, each with two other hosts down; SIGKILL of all 2; then two machines destroyed at once and not replaced | 376, 11 | 383,191 (176,572) | 270,778 | 836,264 | 0 |
| **dbb1f94** | Power loss of all 3; empty disks 2 at once; a detected rollback with two other hosts stopped; partitions 2, one of them one-way; then two machines destroyed at once and not replaced | 342, 11 | 420,915 (195,244) | 296,113 | 959,313 | 0 |

Every run ended with promise 11 met, and no daemon exited by itself. No power loss made a store start
empty. In the d15c541 run the fault schedule ran 87 s late and overlapped the final checks, so a power
loss interrupted one `volume verify`. It passed when repeated; that volume had one final read, not two.

Commands are attempts: under faults, up to 27% failed or timed out. When two machines were destroyed
on dbb1f94, the writes of one fixed volume with a surviving owner waited for 9.4 s.

| Promise | Earlier commits | 77bd4ba |
|---|---|---|
| 2: writes acknowledged while three hosts were stopped; writes that waited and then succeeded | 0; 40 | 0; 29 |
| 5: pause of 100 first-write switchovers, median and maximum | 12.5 ms, 26.2 ms | 13.4 ms, 22.0 ms |
| The write before each of them, median | 7.3 ms | 8.2 ms |
| 6: samples of `min_durable_copies` below 3 | 0 of 2,003 | 0 of 1,375 |

The pause runs from the source's last reply to the destination's first. It includes the relay and a
tunnelled network, on noisy virtual machines. The volume had no other load.

### Sync before acknowledgement

That power loss keeps `O_DIRECT` writes, so it cannot show that the log is synced. ftrace can. A client
sent 1,000 writes one at a time to four hosts on one machine, the second half with a full member
stopped, and marked each request and reply in the trace. A log counted if, between the two marks,
`iomap_dio_rw_begin` was followed by `ext4_sync_file_enter` and a successful `ext4_sync_file_exit`.

| Build | Writes with three or more logs synced before the reply |
|---|---|
| 506a747 | 1,000 |
| The same without `RWF_DSYNC`, as a control | 0 |
| 77bd4ba | 1,000 |

A wrong guess: the first version expected `iomap_dio_complete` before the sync, and counted 2 of
1,000. The kernel emits that event after the sync of an `RWF_DSYNC` write.

### Findings

The review covered replication, the node, the placement service's commands, NBD sessions, and the
store's log and checkpoints. It found two defects that no history could, because no fault test brought back a disk after its
host had come back empty. Both were reproduced on 506a747.

| Finding | Resolution |
|---|---|
| **Intact disks were erased.** A host that started once without its data mount registered a new store id. With the mount restored, the real store was behind the watermark and was emptied. On three hosts, as after a site's power loss, that destroyed every copy. | cf4452d refuses to erase what may be a last copy. On d15c541, with 3 and 5 hosts, the daemons refused, and the remedy in their error brought the data back; again on 77bd4ba with 3. dff4f82 extends the refusal to two missing mounts beside one dead host, which was only reviewed. |
| **`volume show` reported 3 durable copies and 100% locality** in that state. It took the commit point from the members that answered, which were new and empty. | On d15c541 it reports 0, 0% and a wait reason. |

The review and the histories both missed a bug that the simulator found: a source could hand a forced
claim's record to its successor, which undid the `--force` (fixed in 676f2c2). The racing volumes were
added afterwards and never ran on a commit with the bug, so they are not known to detect it.

### Not covered

Devices with a volatile cache that reorders or tears writes, and clock drift: only the simulator and
the store's tests have them. An etcd of several members. Volumes above 96 MiB under power loss.
