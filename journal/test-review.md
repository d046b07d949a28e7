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

A third model reviewer read the changes of the checkers and the simulated operator for witnesses, command tokens and fences, up to d3a68a82,
and d024143b. That reviewer wrote the change in the first row, which therefore still needs an independent review. The verdicts rest on reading.

| Change | Verdict |
|---|---|
| `simulation.cc`: `is_takeover_blocked` | **Weaker than required:** one lost counted member suffices to replace all lost hosts after 10 s. The design waits only if further members are lost or not intact. Seeds miss a takeover that waits needlessly, and never run `host remove`. |
| `simulation.cc`: `lacks_witnesses` | Weaker, as the quorum requires. It can hide another blocked volume in that seed. |
| `convergence.cc` | Five members are permitted, as required. It checks neither that two spares exist nor that every member has become a witness. |
| `metadata_loss.cc` | **Weaker than required:** the recovery's own `lists_sealed_replicas` and `lost_hosts` disable the checks for unrecovered and unproven volumes. Nothing checks that a skipped host had a fault. |
| `command_checker.cc` | Stricter: it checks when etcd applies a change, and a direct successor needs a `volume migrate`. That permission never expires; such successors were exempt before. |
| `ownership_checker.cc` | Fences add checks and the exemptions that they need. **Weaker than required:** it accepts the record's `keeps_destination` without checking its cause. |
| `volume_monitor.cc` | `ignore_outdated_records` is used only by the witnesses' scenarios. Seeds are unaffected. |
| `witness_checker.cc` | New. It calls the product's `is_record_proven`, so that predicate has no independent oracle here. |
| `durability_checker.cc`, `tracked_store.cc`, `operator.cc` | As strict or stricter. A renamed replica counts as deleted. `fault_injector.cc` and `storage_faults.cc` are unchanged. |

Since then, `wait_resolver.cc` has replaced `is_takeover_blocked` and `lacks_witnesses`. It computes each designed wait from the injected faults,
acts on one host of that volume, and runs `host remove` in half of the cases. The rows for `metadata_loss.cc` and `ownership_checker.cc` still apply.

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

### Third run, with five members

At d3a68a82, 137 of 145 rules were detected: 81 by scenarios, 23 by unit tests, and 33 by seeds, the last at seed 1163 (`lease_on_every_read`).
The unchanged code passed those tests and the first 3,000 seeds, which was each rule's limit. The two redundant rules survived, and six more:

| Rule | Cause | Change |
|---|---|---|
| `start_at_coverage` | The fill's target was excluded, which records the commit point. | The owner cannot reach etcd. |
| `hand_over_own_record` | The claim sealed the second spare, which fenced the source before its release. | Both spares are partitioned from the source. |
| `opening_stored_before_serving` | With five hosts, the witnesses' quorum also delays the service. | The scenario has four hosts. The quorum has its own rule, `opening_needs_quorum`. |
| `seal_needs_one_reply` | Three missing witnesses also block the seal. | In a new scenario, the owner's rolled-back store replies. |
| `seal_all_but_two` | The witnesses' rule overlaps it. | The mutation removes both, and fails seed 511. |
| `recovery_needs_proof` | It needs more than 3,000 seeds. | Seed 14453 detects it. |

The first five are detected after these changes.

## Tests without their fixes

With the fixes removed, the tests of L54, W69, A6 (four), G49 (the package's), W61 (both), G48 (second fix) and A7 (third fix) fail.
W40's passes, because a domain's start now cancels the earlier preparation.

`ReservedHeapOfAThreadDoesNotGrow` failed after other tests, whose heaps its thread could reuse. It now runs in a new process.
`CallTimesOutWhileEtcdIsPaused` assumed that SIGSTOP acts within 100 ms, and now waits for the stop. Its one failure was not reproduced.

## Tests that release 0.5.0 removed

A comparison of test names with fafb015, for the nine files that lost most lines, matched each removed test with the commit that replaced its design.
It did not compare their assertions line by line.

| Removed | Replaced by |
|---|---|
| The OpenSSL provider's three tests | `DeliversNothingOfARecordWithAnyChangedBit` and `BothCiphersAgreeForEveryRecordSize` |
| `erase_check_test.cc` | The `Erasure...` tests of `copy_destruction_test.cc` |
| Expected failures of N2, L13 and G62 | Passing tests of their fixes, and of the reuse of retained replicas |
| Recovery proofs that counted hosts | Proofs by witnesses |
| `MovesBlocksWithoutReadingTheirPages` | Nothing with the same bound. The page log's test bounds the cost of each change. |

## Review of the changes since 456d18c4

A model reviewer who wrote none of them read every hunk that removed a line from a test, a fixture, a checker or a model, except in `simulation/hosts` and
`simulation/fleet` and the deleted `fast_cipher_test.cc`. It also read the snapshot and clone checkers.

| Change | Verdict |
|---|---|
| f8ed2e87 | **Narrower:** it replaced the attach of a detached volume from a rolled-back record by a restart. The product refuses both; only the checker could not follow that guest. Both now run. |
| 18bcb50f | As strict. It moved three scenarios' faults behind the member probe, but missed `roll_back_forced_attach`, whose claims the probe then refused before any takeover. That is corrected. |
| eaf2f31c | Adds a test, which its mutation fails. |
| `ReadFindsAVersionThatACheckpointMovesBetweenTwoLookups` | **Weaker:** it no longer detected its mutation, because a page's location is read before the hook ran. The commit now also follows the row's lookup. |
| Snapshot checker | **Weak:** every read through the production reader could fail, and a reply could omit part of a group. Both are violations now; the former after the faults. |
| Clone checker | **Weak:** it took the parent from the clone's own record. That is now compared with the request. |
| `DenseChunkTravelsInFullSlices`, the throttle's minimum rates, `BackgroundReadSubmitsItsScatteredBlocksTogether` | Looser or removed together with the behavior. They bound costs, not safety. |
| Cleaner tests without recycling | As strict for the cleaner. |
| Recovery tests that forced an attach with two of four members | Inverted, as the quorum requires. Their guests' checks are unchanged. |
| All others | As strict or stricter. |

### Fourth run of the mutations

At f8048bc1, 181 of 195 rules were detected, with a limit of 4,000 seeds each. The two redundant ones passed 500 seeds. No product fault was
found, but twelve more rules had lost their detectors while every test passed:

| Rules | Cause | Change |
|---|---|---|
| `fill_carries_release`, `distrust_unconfirmed`, `raise_promise_at_boot` | Two of four members are no longer a quorum, so the takeover waited anyway. | The scenarios have five hosts. |
| `takeover_needs_quorum` | The member probe refused the claim. | The partition follows the claim. |
| `seal_needs_running_member`, `seal_needs_one_reply`, `seal_reaches_witnesses` | The quorum of witnesses blocks the same takeover. | The mutations remove it too. No schedule was found that needs one of these rules beside the quorum. |
| `trim_cancels_fill` | A fill now reads listed versions, and the store refuses a dropped one. | The mutation removes both checks. |
| `read_page_before_history` | See above. | |
| `recycle_after_confirmation` | The test ended at any failed write, also at a failure of the store. | It requires a healthy store. |
| `drain_abandons_nothing`, `fill_fails_on_damage` | The edits applied, but no longer compiled. | Corrected. |

All twelve are detected after these changes. A complete run at 3d690cf1 detected 197 of 199 rules; the other two are the redundant ones.
