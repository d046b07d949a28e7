# Failing seeds after the witness redesign

The simulator stage failed after fills began to carry versions, volume loops became movable, the witness quorum changed and the page log
was added. All four were suspected of losing data. About 51,000 seeds had 16 failures, and 36,000 more with link faults had 5.
The one loss came from none of the four. A seed reproduces only on its commit, so product faults became scenarios or unit tests.

| Seeds | Violation | Cause | In |
|---|---|---|---|
| 50892 | **An acknowledged write lost** | After a recovery, a host's first watermark omitted an unmounted store, which then counted as lost ([G21](bugs/G21-first-watermark.md)). | Product |
| 846 and 8 more | A takeover waits | A replica that was created after its host's restart never counted as [intact](restart-evidence.md). | Product |
| 30819 | A takeover waits | A fill passed a damaged block's version on. Both members then counted as silent, so a rolled-back store was never formatted. | Product |
| 24434 | A takeover waits | Two restarted members on one host counted as two hosts. | Product |
| 36529 | No progress with three members | A removal suspended one of the three until its timeout of 2 s. | Product |
| 25023, 46159, 49256 | Fewer than three copies | A recovery that accepts a volume unlists destroyed members, which the checker had counted. | Checker |
| 18876 | A deletion undone | A host claimed the volume in a rolled-back etcd, at a higher revision than the deletion's. It may have served, so the recovery rightly keeps it. | Checker |
| 27062 | Stored data unreadable | The check ran before the owner had learned of its own resize. | Convergence |
| 35413 | No progress with three members | One of the three still had a stalled connection. | Check |
| 44011, 11339 | No convergence | The operator undrained a host that it was removing, or stopped one that a recovery needed. | Operator |
| 28005 | No recovery | Two of three stores and etcd were lost, and the remaining record named a fenced attachment. The operator refuses to accept that, so the seed now ends early and is counted. | Operator |

A third run of 57,000 seeds had four failures and no loss. In two, a member was removed or failed during the progress check. In one, the operator did not replace a lost host that a
recovery awaited. In the fourth, abandoned verifications delayed a new one beyond its timeout.

## Wrong guesses

- For 25023, I first made the operator withdraw its acceptance after a further loss. Two more seeds showed acceptances that were current.
  The checker now counts a destroyed member that such a recovery removes, only until the listed members have three copies again.
- 50892 reported the same violation as those three, and I nearly filed it with them. Its record had `last_end=1` beside an acknowledged sequence 2.
- The first fix of 50892 waited for every directory that could not be opened yet, including those whose label was readable. A unit test refuted that.

## An independent review

A model reviewer who only read the changes found that the fix for seed 50892 covered absent mounts alone. A directory whose label is unreadable
hid its store's id in the same way. The host now waits for that too, so after a recovery a dead device must be removed from `data_directory`
before its host starts. The simulator's devices never fail an inspection, so only `node_test` covers it.

## Later findings

| Finding | Change |
|---|---|
| A seed whose operator could not accept an unproven volume skipped the final checks of all volumes. | Only that volume and its clones are exempt. |
| The progress check excused a stall after any removal of a selected member. | It waits for a stable record and repeats the write, which must then commit. A removal that the blocked links cause would recur. No repetition occurred in 12,000 seeds. |
| `ThreeCopiesAreCompleteAfterTheMaxDuration` allowed five more seconds than its predecessor. | The source must again receive writes at the old deadline, unless it has been removed. |
| `report_history.cc` kept the last of a host's owners of a volume, in the order of their random ids. | It keeps the one with the highest epoch. The state was not reproduced on a cluster. |
| Abandoned verifications delayed a new one. | A verification [cancels the earlier one](snapshot-protocol.md#abandoned-verifications). |

Seeds reach the first case about once in 50,000. To test the exemption, a temporary build lost etcd and up to two stores in every seed, and refused half
of the unproven volumes: 126 exemptions in 1,000 seeds, and two failures. One was a snapshot read of the exempt volume, which is now exempt too.
The other is a gap of the simulated operator that remains: with three hosts, one store rolled back and another wiped, it repeats the recovery
and never discards the rolled-back store.

## The 80,000 seeds of release 0.5.0

Two seeds failed under the stricter checks. Neither lost data.

| Seed | Violation | Cause | In |
|---|---|---|---|
| 36528 | No recovery | A host, a second store and etcd were lost. The operator accepted unproven data only once every host had been surveyed, which a lost host never is. It now waits only for hosts that can return. | Operator |
| 69743 | No progress with three members | Two hosts had swapped addresses, and an injected lag of the owner's watch outlasted the faults. The check now starts after that update, as it does after a stalled connection. Its timeout is unchanged. | Check |

A model reviewer accepted both changes, and noted that a run with a lost host can now also reach the exemption of a volume whose only record names a fenced attachment.
