# The simulator: design, findings and blind spots

## Problem

Handover, takeover, membership changes and fills interleave with crashes in more ways than tests
on real processes reach, and such tests cannot replay a failure. Losing a copy is also silent: a
read finds it only if the two other copies fail as well.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What runs | The production node, store, RPC and placement service, over simulated `io/` | A second model of the protocol. None of the bugs below is in the protocol's rules; all are in the code around them. |
| Durability | A decorator around `Store` tracks what each replica reported as durable, and the invariant is checked at every step | Destroying two hosts at a random moment, which samples one instant per seed. Not built. |
| Linearizability | An online zone test per sector, inside a few windows around chunk boundaries | A search after the run, which is exponential and reports far from the cause. Not built. |
| Parallel seeds | Forked processes | Threads: a failed `REMORA_CHECK` would end the whole run. Not built. |
| Rule removal | Text edits applied to a copy of the tree | Run-time switches. They were tried first and need one build instead of one per rule, but would have to stay in production code. |

A seed averages 13,000 events and 10 simulated seconds. 120,000 seeds took 247 s on 12 cores of a
busy machine: 25 ms per seed and core. The profile is flat; `memmove` and CRC32C lead with 9% and 7%.

## What it found

Seeds refer to the code at the time, and no longer reproduce.

| Seed | Frequency | Bug |
|---|---|---|
| 8 | 11 of 60 | A read without a lease requested a sync round; the local member answered in the same event loop iteration, which retried the read, without end. The daemon hung. |
| 5 | First 60 | A member was added while an internal detach ran, and the planner never attached the volume again. Lost members stayed listed. |
| 20 | 12 of 1,000 | After a host's power loss, the first `volume verify` failed on a half-open connection. |
| 106 | 2 of 1,000 | An undetected rollback brought back a replica whose tombstone was gone. The tombstone is now deleted together with the watermark. |
| 832 | 1 of 1,000 | A member with a damaged tail counted as one that might still reply, so the seal waited forever. |
| 2391 | 2 of 10,000 | A rollback erased a replica of a detached volume, and nothing noticed. |
| 157801 | 1 of 120,000 | A repeated `volume detach` succeeded while the old guest could still commit writes. |
| 160603 | 1 of 120,000 | A new store became a full member before its id was in the watermark. The next boot erased it: a lost copy. |
| 10420 | 1 of 45,000 | A delayed watermark write of the previous boot was applied after the next boot's check, which brought back the leak of seed 106. |

None of these lost an acknowledged write or returned stale data. Runs of a million seeds, each about
four minutes on 128 cores, then found more:

| Run | Seed | Bug |
|---|---|---|
| 1 | 1537956, 1559342 | A source lost a swap to a forced claim while its release was committing, and sent the claimed record to its successor. The successor lowered the epoch, which undid the `--force`, or closed the wrong epoch, so that members dropped the committed release. Reading the code had not shown it. |
| 1 | 1586651 | Each refused removal of a full member doubled its host's exclusion, so a guest had no local copy for 256 replacement delays. |
| 1 | 1262965 | Not fixed; see below. |
| 2 | 2402951 | Internal attachments that new events justified still lengthened the repair backoff. |
| 3 | 635292 | A creation that had timed out was applied after the volume's deletion, and left an empty volume. |
| 4 | | Seeds 1 to 1,000,000 pass on dbb1f94. |

Seed 1262965 lost an acknowledged write. One host was rolled back undetected. On a second, bit rot hit
the last commit of the log, and recovery took it for a torn write. The third was down during the
takeover. That is two undetected rollbacks, one more than the protocol allows, but the guarantees had
not said that such rot is one; they do now. No rule can tell the two apart without a later write.
Distrusting every restarted member would block the takeover after a site's power loss with one dead
host. [An attestation](attestation.md) has since shortened the exposure from 10 s to 50 ms, and the simulator
counts rot in what is not attested as the seed's one rollback.

It also showed three states that need an operator. The simulated operator resolves them, and the
first is counted (235 times in 12,000 seeds):

- With two members lost and a third restarted, a seal waits until a lost host returns empty.
- A volume that was released to a host which is then lost needs `attach --force`.
- With fewer than three hosts in service, writes wait although a draining host could take them.

## Wrong guesses

**That passing seeds meant something.** After 30,000 seeds passed, removing the read lease entirely
still passed 4,000. An isolated owner's guest had filled its queue with stalled writes, and never
read. Each step, as the first seed that fails without the lease:

| Change | First failing seed |
|---|---|
| None | None in 4,000 |
| A queue limit per request kind; faults prefer owners; the operator fails over after a fault | 607 |
| Unrelated changes that reshuffle the seeds | 2,558 |
| A third of the seeds focus on one of four classes of interleavings | 14, and 177 after the next reshuffle |

**That blocking a link reorders messages.** It delays all of a link's streams alike, so no request
ever arrived after one from a later connection. A promoted spare that accepts a late trim passed
20,000 seeds. With stalls of single connections and focused seeds it failed at seed 3,631.

**That the checkers were right.** Of 17 failures in the first run of 10,000 seeds, 13 were the
simulator's. Guests used an attachment before any command could have returned its URI; partial
blocks of zeros left data outside the checked windows; and the copy on a draining host is rightly
kept while its guest is there.

Focused seeds and the other changes raised the detected rule removals to 36 of 43, and scripted
schedules to 42 of 44; docs/testing.md lists them. A first version of one mutation was detected for the
wrong reason: it let a timer resume an owner that had released. The violation's name exposed that,
so the table records it.

## Scripted schedules

Each of the six passes with the rule and ends in a violation without it, on all eight of its seeds.
A failed assertion of the script does not count as a detection, because it may only show that the
schedule has changed. They show why random seeds miss these rules:

- `read_within_commit_point` needs five members, a fill that is pending across the takeover, and two
  reads from different members within one lease.
- `fill_carries_release` and `raise_promise_at_boot` need a rollback to just before one message, and
  a partition or crashes that leave one particular set of members.
- `start_at_coverage` needs three destructive faults, and a seed has at most two. No schedule with
  fewer was found: a seal then includes a member that has the sequence in its tail or commit point.
- `hand_over_own_record` needs two replies in one event loop iteration, which a pause provides.
- `watermark_before_service` needs the migration to precede the placement service's next poll. The
  first script waited 1 s and detected nothing: by then the host was down in the service's view,
  because its store differed from its record, and the migration added no replica.

## Seeds stop detecting a rule

The rule removals had last run in full on 0.1.0. On 0.2.0, three that the documentation listed as detected
passed 20,000 seeds. All three rules are still needed, and now have a scenario.

| Rule | Why seeds miss it | Scripted schedule |
|---|---|---|
| `apply_own_epoch_only` | Probably because a member that answers a seal after the opening now gets no record before the epoch's ends. The window that remains is one that answers between the choice of the end and its swap. | That member's next reply is blocked, so it gets commit points but no end. |
| `trim_cancels_fill` | Not established. The trim must fall between a slice's listing and its read, and needs a fourth full member. | The spare is the only source, and its throttle holds the slice for 5 s. |
| `opening_stored_before_streaming` | The sync with the record follows the writes at once, so it arrives before their first acknowledgement unless the network holds it back. | 16 writes precede it through a window of 8 KiB. |

`distrust_unconfirmed` first failed at seed 5,650 and `promoted_refuses_trim` at 3,846, so the next
reshuffle could have lost them too. They have scenarios as well.

Scenarios decay too. A second run, on 4c38646, took 14 minutes with 8 jobs on a busy machine, without the
two rules that no test detects. Four scenarios did not detect their rules:

| Rule | Cause |
|---|---|
| `stop_before_lease_release` | A planned stop now closes the stores first, so the cut-off owner had no replica to read. |
| `watermark_before_service` | The script counted the boot's etcd requests, and lost the wrong one. And a switchover no longer adds a replica. |
| The two rules of `DelayedCommandTest` | It failed only an assertion, which does not count. |

All four detect them again. In 2,000 seeds the fair share refused no request, so `SaturationTest` now
makes it refuse some under the checkers.

Each regression test was run with its fix reverted:

| Fix | Test | Without the fix |
|---|---|---|
| 103a73e, syncs that restart each other | `TwoLocalMembersWithoutSpaceDoNotRestartEachOther` | The loop of deferred callbacks aborts the third seed; the first two pass |
| f1e69b9, a host reports a lost store | `TakeoverDoesNotWaitForAStoreThatItsHostReportsAsLost` | 8 of 8 seeds fail. A lagging watch stands in for the loss within one boot, which depends on the planner's timing. |
| a95f162, a directory that failed to open | `StoreIsNotLostWhileItFailsToOpenAtAnotherPath` | 8 of 8 |
| 1c871d0, a read that outlasts its member | `ReadThatOutlastsItsMemberFails` | Use after free, under ASan only |
| 4075424, hedging only toward a quorum | `UsesTheSpareOnlyOnceItCanCompleteAQuorum` | Fails. The earlier test also passed with the weaker condition that no member has answered. |
| 1efff4e, commit latency slows copies | `CommitsOfAGuestLimitTheCopyRateOfEveryStoreOnItsHost` | Fails without the owner's call, which the controller's unit test does not cover |
| dbb1f94 and fcbce76, the deletion fence and the backoff's reset | The two tests of cda074d | Both fail |

## Seeds that failed on documented limits

On 103a73e about one seed in 230,000 failed on a case that the manual listed as a limit, so any change
could fail CI's seeds. To see more of them, 72,000 seeds ran with a loss of etcd in each. Three failed.

| Case | Seeds | Decision |
|---|---|---|
| A released volume was detached by the recovery. | 31514536; one of the three | **A product fault**, fixed in fc02d26. The manual said that it needs a release within one round trip of the preparation. But a member has one sync running at a time, so any slow sync let the release overtake the record. Ordering the two had been rejected for a round trip in the pause. It needs none: the source waits, still serving, only for a sync that is already running. The checker's exemption is gone. |
| A former owner returned. | 21707249, 41614330; one of the three | A limit: no surviving disk knew of the takeover. Waiting for three hosts would remove it, but then nobody could read a volume whose other hosts are lost. Such a seed first got no verdict. |
| A successor claimed in an etcd that was rolled back unnoticed, and the source's guest failed. | One of the three | The documented use of an outdated record. The monitor had assumed that no unforced claim has an effect before its seal. |
| A store that was unreadable at the first boot after a recovery counted as lost. | 11846055 | A limit: without a watermark, a host cannot tell which stores it had. These seeds already omitted missing mounts and failing disks, but not read errors. |
| An intact store was erased after a wipe, swapped mounts and a failing disk. | 11763605 | Not a limit. a95f162 had fixed it. |

Rejected for the second case: postponing the loss of etcd until three hosts have stored each takeover.
No seed would then lose etcd during a takeover, which is where the recovery's first defects were.
With these changes 48,000 seeds with a loss each passed. The new case left about 0.2% of them without a
verdict, far more than had failed.

That rule was wider than the manual's limit: it counted the replicas that stored the record, and not
whether they survived. Dropping read errors from these seeds was too wide as well. Now the monitor asks the
open stores for the record, lifts only the takeover's fence, and keeps the verdict. Read errors are back,
and the simulated operator readmits a store as the manual says.

| Seeds with a loss and read errors in each | Failed | Cause |
|---|---|---|
| 5,000, no readmission | 6 | A store that the recovery had not seen stayed out of service. |
| 7,000, a restart with each read fault, which lasts until the faults stop | 11 | The operator missed a second host that reported later, and a store that the recovery had seen but that was unreadable before its host's first watermark. The manual now names the latter. |
| 10,000 of the same, with 1,074 readmissions and 4 confirmed takeovers undone | 0 | |

## The Spin model

With a write and a lease in every epoch, the search passed 28 million states and 6 GB without
finishing. Every assertion needs at most one write and one lease, so an execution now has one of
each. With that, symmetric hosts and the history of closed epochs dropped, it has 4.0 million states.
It needs three rules that the design did not state: a restarted claimant keeps `is_forced`, an abort
does not take over without proof of the release, and an owner does not release before its own
handover is recorded.

At first a source whose successor was silent started the takeover. In the code the successor asks the
source, learns of the release and claims. With that rule instead, the model has 1.8 million states.
