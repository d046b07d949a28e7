# Review of changed tests, and a run of all mutations

A model reviewer who wrote none of these changes read their diffs, up to 6b52dfa.

| Change | Verdict |
|---|---|
| PostgreSQL's test timeout, 600 to 1800 s | Looser for the whole test only. Each step keeps its timeout. |
| P7 | The expected failure asked for a standing spare, a rejected design. Its replacement checks the write latency. |
| G8 | Stricter: a full map must refuse writes again. The test of a refused capacity was inverted with the behavior. |
| N24 | **Weaker:** 6bc1571 dropped the ext4 case and the `sanitized` mark without a reason. Both are restored. |
| P10 | **Narrower:** the test now copies for another purpose than a repair. Repairs still delay guests, by design. |
| N2 | **Narrower:** a process test requires that the writes are kept, no longer that they return to the volume. |
| G52 | An expected failure again, because its fix was withdrawn. |
| W61, `TakeoverRecordsTheLastWriter`, `control_plane_guard_test.cc` | As strict or stricter. |
| The fence test for omitted volumes | Gained a salvage before its forced deletion. The assertions are unchanged. |
| `metadata_loss` | Stricter in seeds. `SecondLossIsRecoveredWithTwoHostsLost` now needs the operator's acceptance. |
| `convergence.cc` | **Weaker:** with a metadata loss and any damaged store, a deleted volume's guest may keep a pending request. |

A second model reviewer read the later changes, up to f921fa2. The rest of them are as strict or stricter.

| Change | Verdict |
|---|---|
| `test_store_replaced_between_two_recoveries_proves_nothing` | Stricter. The earlier version also passed without the wipe. |
| `test_revoked_certificate_of_etcd_is_refused` | It no longer checked the host after the revocation. That is restored. |
| `simulation.cc` | **Weaker:** lost hosts are also replaced for a revived volume with two damaged members, which can hide a blocked live volume in that seed. |
| `metadata_loss.cc` | **Weaker:** a revived volume is detached before its forced deletion. |

## Mutations

Of 98 rules, 91 were detected, and the two that are declared redundant were not. Five more survived:

| Rule | Change |
|---|---|
| `seal_ignores_excluded` | The scenario stops the placement service, which could replace the dead spare. |
| `expired_preparation_is_cancelled` | The scenario adds a swap that etcd applies after the deadline. |
| `export_one_instant` | The scenario pauses the export repeatedly while it stops. |
| `only_answering_copies_count` | Its edit no longer compiled, which also ended the run. It now counts a silent member as complete. |
| `rebuild_applies_last_removal` | It survived until the second run below. Probably the removed replica is now retained (L46), and answers the seal. With the owner cut off until that replica was deleted, the rebuilt record omitted it even without the rule; the reason was not found. |

Seeds first detect `recovery_needs_proof` at seed 7864. With `command_has_deadline` removed, the command checker fails 1 of 4,000 seeds.

### Second run

At abd07f9, 94 of 98 rules were detected. The two redundant ones passed 20,000 seeds each. Seeds detected 34 rules, the last at seed 3185
(`recovery_needs_proof`); the unchanged code passed the first 3,300. Two rules survived, and two were detected only indirectly:

| Rule | Cause | Change |
|---|---|---|
| `rebuild_applies_last_removal` | Survived. Without the owner's host, the removed replica cannot find three copies, and is retained (L46). | The owner loses only etcd, as soon as the removal is applied. Its host is lost once the tombstone is deleted. |
| `fill_grows_target` | Survived. The confirmation of a resize makes each member read the new size from etcd. | The target cannot reach etcd. |
| `exclusion_records_commit_point` | Only the convergence check failed. | The new owner writes, which reuses a committed sequence. |
| `command_has_deadline` | The scenario continued after its violation, and aborted in the fixture. | It stops at the violation. |

## Tests without their fixes

With the fixes removed, the tests of L54, W69, A6 (four), G49 (the package's), W61 (both), G48 (second fix) and A7 (third fix) fail.
W40's passes, because a domain's start now cancels the earlier preparation.

`ReservedHeapOfAThreadDoesNotGrow` failed after other tests, whose heaps its thread could reuse. It now runs in a new process.
`CallTimesOutWhileEtcdIsPaused` assumed that SIGSTOP acts within 100 ms, and now waits for the stop. Its one failure was not reproduced.
