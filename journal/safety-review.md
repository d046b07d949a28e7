# Review of the direct handover, and of changed fault tests

A model reviewer that had written none of it reviewed commit 3cab3eb, and every fault test, checker and scenario that changed
from commit 0203682 (inclusive) to 28a963f.

## Faults of 3cab3eb

Random seeds had found none of these. Each was suspected from the code, and then reproduced.

| Fault | Scenario | State |
|---|---|---|
| A stale read. A direct release that waited for the record ran after a planned stop had released the lease. A forced takeover then skipped the lease wait, although the unrecorded successor held one. | `TakeoverWaitsForTheLeaseOfAStoppedSourcesSuccessor` | Fixed |
| The catalog kept a destination that was forced out in its index by host. That blocks the host's drain, and the pointer dangles once the volume is deleted. | `VolumeCatalogTest` | Fixed |
| A deputy fences a running guest again and again if only the placement service cannot reach its host: from epoch 5 to 28 within 40 s. | `DeputyDoesNotFenceAnOwnerThatOnlyPlacementCannotReach` | Fixed in 72e5358 |
| A `migrate` that failed after the release was appended takes effect when the source or its members return, a minute later. | `FailedMigrationDoesNotCompleteWhenTheSourceRestarts`, `...WhenTheMembersReturn` | Fixed in 72e5358 |
| No deputy starts if the destination dies before its record, because the recorded host is up. | `VolumeIsRepairedWhileItsUnrecordedDestinationIsAbsent` | Fixed in 72e5358 |
| A deputy never leaves a draining host. | `DeputyLeavesADrainingHost` | Fixed in 72e5358 |

Wrong guesses, which stay as scenarios in `DirectHandoverTest`: the loss of etcd before the record, its rollback to before the
handover, and a resize that overlaps the release.

## Changed tests

| Change | Verdict |
|---|---|
| Ownership checker: `is_published` | Justified. It exempts only a direct successor whose URI no command has returned, until that opens an epoch itself. Ranks and fencing are unchanged. The checker has never bounded when a command takes effect, so it cannot see the late `migrate` above. |
| Convergence: "handover is unrecorded" | Stricter: one more condition, and a remaining deputy counts too. |
| `PreparationThatEtcdRecordsAfterItsCommandHasFailedIsCancelled` | As strict for its rule: `migrate` no longer prepares, and `prepare-migration` reaches the same swap. Its counterpart for a direct release was missing, and fails. |
| `tracked_store.cc` counted a direct successor's epoch as stored | **Weaker, restored.** A recovery does not count it, so the checker allowed a write that would make the volume unrecoverable. The code meets the earlier rule. |
| `ReleaseDoesNotOvertakeTheRecordThatNamesItsSuccessor` | **Weaker, restored.** Its text was unchanged, but its `migrate` had become direct, and a takeover now ignores the release of an unknown successor, so `preparation_stored_before_release` went undetected. It now prepares first, and `PreparedHandoverAlsoWaitsUntilItsSuccessorIsStored` detects the mutation. |
| `MemberThatAnswersTheSealLateGetsTheRecordBeforeAnyWrite` | **Weaker, restored.** Its 16 writes had come to share one frame, so `opening_stored_before_streaming` went undetected. It now fills three frames. |
| Random seeds and `abort_never_takes_over` | **Weaker, restored.** 3,000 seeds no longer detected it. It now has a scenario. |
| `FillThatMissesAResizeCopiesTheNewChunks` (0203682) | Stricter. Without the reset, the end of the partition delivered the missed write, which hid the fault. |
| Durability checker without `kMaxChunkCount` | As strict: one extra entry stands for all chunks that a resize may add. |
| `ClaimDoesNotUndoAMigration`, `TakeoverDoesNotWaitForAStoreThatItsHostReportsAsLost`, `OwnerDoesNotReturnAWriteThatOnlyALaterEpochCommitted` | As strict. Each now excludes a newer mechanism (deadlines, abandonment, hedging) that would hide its rule. `ClaimIsNotResentOnceItsCommandHasFailed` has the long delay. |
| Boot scenarios, `StoreThatTheRecoveryDidNotSeeIsNotErased`, `test_disk_failures.py`, `EmptyMapDatabaseIsDamage` | As strict or stricter: they expect the store's own failure, where the whole daemon used to fail. |
| `Device` allows the format of a missing store; `MetadataLoss` discards a damaged, unseen one | Narrow exemptions for new behaviour. The first needs that no record lists a replica of the store. The durability checker still applies to both. |
| `RequestsThatWaitForTheirFairShareSurviveAMigration` | The same burst of 48 MiB. |
| `NoFurtherStoreIsCreatedWhileAHostRunsTheFirstVersion` | Deleted with the support for mixed versions. |
| Store model test: chunks with data | A superset after a crash, as the contract now says. The test still compares exactly at one point. |
| `ownership.pml` | More behaviours; no assertion was removed. |
| Integration and QEMU tests | They follow changed behaviour, or wait for the asynchronous log; no check of data was dropped. `test_prometheus_fires_and_resolves_alerts` ignores the new `RemoraMemberSlow`, which `alerts_test.yml` covers. The fleet's tests moved to `FleetTest`. |
| `CleaningAddsFewCheckpointsWhileWritesExceedItsRate`: 130 to 135 | **Weaker, left.** It bounds work and injects no fault. Its commit reports that five of eight other seeds already exceeded 130; the review did not repeat that. |

Three tests had lost their rule without any edit, which only running the mutations showed. The review ran every mutation that has a scenario,
and the eight others nearest to these changes. The first edit for `direct_successor_stored` only stalled the handover; it now omits the stored name from a seal's reply.
