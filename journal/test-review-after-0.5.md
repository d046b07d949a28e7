# Review of the changed tests and documents since dd3dce4d

An independent model reviewer read the changes up to 780c45c8, the pending changes to the takeover, the simulated operator and the witness checker.
No test was run. No mutation was deleted, and each edit of the 226 mutations matched its source exactly once at c15e1064.

## Weaker or wrong

| Change | Verdict | What would restore it |
|---|---|---|
| Mutation `deletion_fails_clone` has a second edit | **Weaker.** That edit is all of `first_clone_marks_parent`, with the same scenario, so the first edit is no longer tested. | Drop the second edit, and make the scenario detect the overwritten parent record. |
| Mutation `token_ends_with_term` also removes the token's lease | **Weaker.** Neither the condition on `kTermKey` nor the new lease is tested alone. | One mutation for each. For the condition, let the term end before its lease does. |
| `test_resumed_write_is_answered`, case `pause migrate write kill` | **Weaker.** Since L84, `migrate` alone makes it fail, so the write no longer matters. | Add `("pause start_destination write kill", False)`. |
| `test_guest_that_ran_during_the_switchover_never_takes_the_volume_back`, unchanged | **Weaker,** for the same reason. Its counterpart in the simulator was adapted. | Switch over with the destination's guest, and close that guest. |
| `clone_checker.cc` asks `has_ancestors()` instead of comparing sequences | Stricter for L74, but **misses** a snapshot that is cut before a flatten's end and recorded after it. `add_snapshot()` refuses that today. | `has_ancestors(id) \|\| needs_ancestors(record, snapshot.sequence())` |
| A vhost-user memory file on btrfs, ZFS, NFS, overlayfs or FUSE is refused | **Breaks a user of 0.5.0,** whose manual required only shared memory. The upgrade closes the connection, against the first sentence of `upgrade.md`. Only the changelog warns. | Keep the memory of connections that the upgrade inherits, or refuse the upgrade while one exists. |
| A resumed source waits if 0.5.0 released the volume | Deliberate (L84), but the table of waits in `guarantees.md` omits this cause, which any rolling upgrade can meet. | Add it to "A failed migration's source waits". |
| Writes wait for a second domain or zone | Deliberate (L80), but `guarantees.md` lists no such wait, and says that writes continue on a spare. | Add a row to "Other waits". |
| New limits: a domain with three members (L80), a failure after a swap's pivot (L87), page faults and FUSE (`security.md`) | Documented, but without a test that is expected to fail, and not among the README's known issues. | Add both for each. |
| `zones.md`: a zone has three members "normally within a second" | Omits that it lasts for a whole repair. | Say so. |
| `clones.md`: "`volume clone` now takes about 20 ms longer" | History in the manual. | Measure again, or leave it to the changelog. |

## As strict as before, or changed only as far as the new behaviour requires

| Change | Verdict |
|---|---|
| `witness_checker.cc` counts an excluded member up to `committed_sequence` | The checker was wrong. This is the record's documented rule, and later sequences are checked as before. |
| `metadata_loss.cc` accepts missing clones | Only for revived volumes, as `clones.md` prescribes. |
| Durability, ownership, command, data and convergence checks; the simulated etcd's size limit | Stricter, or extended to new requests. |
| Focus on lost clones and on deputies | They take 8 of every 20 clone seeds from the earlier mix, and are documented. |
| Mutations `deletion_asks_for_lost_snapshots`, `deletion_checks_clones`, `first_clone_marks_parent`, `early_snapshot_needs_parent`, `return_only_to_paused_owner`, and the two for lost witnesses | Follow the new code. The first also removes a second guard, which has its own mutation. |
| `resumed_guest_test.cc`, the rest of `test_kept_former_owner.py`, `test_upgrade_connections.py` | Required by L84. |
| `test_domain_sockets.py` (L105), `test_changes_before_recovery.py` (W109), `test_openstack_volumes.py` (L89, L90, L97), the image's name (A13) | Required, and the new refusals are asserted. |
| `planner_test.cc`, `planner_convergence_test.cc` | Required by G96 and P22. Admission ignores `is_nearly_full`, so its cases still test the limit of 80%. |
| `test_cores.py`, `test_patch_cycles.py` | Their set-up depended on the machine's load or on a race. The assertions are the same. |
| Fixtures of the clone, balancer, membership, record writer and throttle tests | Refactored only. |
| Two zones wait for both; a resume does not undo `volume migrate`; a start refuses a connected client; an attached volume is not retyped; a partial discard of a shared block needs space | Deliberate costs of fixes, each in the manual. |

Each of these has since been changed as proposed, except that the new limits still lack expected-failure tests. Memory files are now refused only on FUSE.

## Wording and duplicates

The added text and code name no working directory, tool or step of the development process. `duplicates` reports nine pairs, all alike only in shape.
By reading: `roll_back_snapshot_and_clone()` in `clone_scenario_test.cc` repeats the new `roll_back_clone()`, and could call it.

## The changes that came with the speed work

A model reviewer who had written none of them read each changed test, checker and mutation after 50678ee7.

| Test | Verdict |
|---|---|
| `FailoverTest` | Weaker: it also ignored removals of unannounced members. Restored. |
| `MigrationPauseTest` | Its relaxed bound accepted a third serial sync. The shortest of six starts must again have exactly three round trips and two syncs. |
| Those of log shedding and of the send offload | Deleted with their mechanisms. The cases of loss and of order remain. |
| L86's tests, and the simulator's `WaitResolver` | They run `attach --force`, which is that fix's documented cost. |
| The copy throttle's two tests of overload | Reversed on purpose: they had asserted P20. |
| `previous_release.py` | Sound. |

A second reader checked two later changes of the simulator. The exemption in `check_ancestors()` covers only a clone whose command never succeeded, that was never opened, and
while a recovery omits it. [The operator's restraint with `--lost`](bugs/simulator-lost-hosts-beside-a-rollback.md) keeps a run within the documented two losses. Neither has a ceiling on how
often it applies, and L119's new rule has no mutation.

## Ceilings of the simulator's exemptions

Each relaxed check now counts the seeds in which it applied, and a run fails above a ceiling. In 20,000 seeds:

| Exemption | Seeds |
|---|---|
| The operator starts absent hosts, to keep a last copy | 21 |
| Only the recovery's own report says that a seal failed | 15 |
| An unconfirmed clone is omitted | 11 |
| A replica is left on a damaged store | 8 |
| A rollback of etcd is unnoticed | 5 |
| A deleted volume is rebuilt | 2 |
| A destroyed member is counted | 1 |
| A fence keeps a destination; a deleted volume's request is pending; a volume is unproven with a fenced attachment; the progress check repeats | 0 |

The witness checker now restates the proof's rule instead of calling the product's. Two checks still take the product's word, for a failed seal and for
`keeps_destination`. The ceilings bound how often, but do not check the cause.

Seed 37604 then showed a gap in the simulated operator, which ends a takeover's wait only where the design waits. Two hosts crashed just after a store had opened late,
one before etcd had its new watermark and one before the shared memory had it, and a third host was lost. Neither reply is intact, so the takeover waits by design.
`Host::is_boot_recorded()` now counts those two cases.

## The changes after 34b04c42

A model reviewer who had written none of them read each changed test, checker, mutation and script, and each new integration and QEMU test. No test was run.

| Test | Verdict |
|---|---|
| `test_only_the_save_after_a_restart_of_the_hook_is_restored`, new | **A race.** If the follower writes the metadata after the watcher, a poll that is 60 ms late replaces the id again, and the save has no proof. Suspend the domain before `record_domain()`. |
| `test_rate_is_not_shown_beside_a_silent_owner`, new | Had a narrow race of two 2 s timeouts. The page now hides the rate of an owner that is down. |
| The simulated operator's `is_boot_recorded()` | **Weaker.** It matches `RestartEvidence`, but excuses a wait that `guarantees.md` rules out: a member "whose daemon only crashed does not count". It has no ceiling. Fix the wait, or list it as open with an expected failure. |
| `MigrationNeedsADestinationThatReachesTheParent` | Lost its unprepared case with G211's fix. That case is now an expected failure. |
| `IdleCoreMonitorTest` | Its figures follow P38. It no longer shows that a bulk thread's waits are ignored; `SharedCoreReactorTest.OnlyAThreadOnASharedCoreReportsItsUsage` now does. |
| The watch's backoff (K11) | Required: only a member that delivers changes keeps the watch. Its assertion is void after 30 s, and the test now takes 28 s instead of 20. |
| `test_discards_continue_after_a_burst_of_many_guests` | The test was wrong. At most five writes fit, the other 19 must wait, and every discard is still checked. |
| `test_largest_reads_on_all_connections_use_bounded_memory` | It omits 64 MiB for each busy thread, and its bound is 64 MiB lower. Unbounded reads would need 2 GiB. |
| `test_killed_incremental_that_fits_once_can_be_repeated`, `FlattenKeepsConcurrentWritesAndFreesTheParent`, those of G1, G99, G100, G103, G104, G150, G160, G161 and P35 | Stricter. |
| `OneReservedSegmentSufficesForCleaning` | Required by G85: its premise holds only without recycling. The case with recycling has its own test. |
| `NewMembersCountOnlyOnceThreeWitnessesKnowOfThem`, `test_duplicate_of_a_paused_host_is_refused`, `test_memory_snapshot_is_not_restored_after_its_instance_was_fenced` | Required by G100, by G19 and by the proof of a save. |
| `CopyQueueingTest`, `ResumedGuestTest`, `ThreadPriorityTest`, the coalescing watch, the guest's boot on one CPU, the two edited mutations | As strict. `test_cores.py` is unchanged. |
| `witness_checker.cc`, `convergence.cc` and the other checkers | The same rules. The restated proof equals `is_record_proven()`. The ceilings make a run stricter. |

G198's test waits for a condition, and has no race. No promise of `guarantees.md` is worded more weakly. It now names an old exception, a second machine with the same address. An NBD migration from libvirt before 8.5, which 0.5.0 allowed, is refused.

Earlier changes that made a test pass (T8):

| Change | Verdict |
|---|---|
| `core_wait` beside eight processes instead of one (dd3dce4d) | The promise is 5% of 10 s, which one process did not always cause. [K14's fix](bugs/K14-silent-core-wait.md) restored the test with one process. |
| An aborted Nova migration may be "failed" (cb71dbb6) | Slightly weaker: any failure after the abort passes. The checks of the instance and its volumes remain. |
| Verifications of 30 volumes (72108d9c) | Required, and as strict. `VerificationCancelsTheEarlierOnesOfItsVolume` covers one volume. |
| Shedding (a2a7d250) | Deleted with its mechanism. |
| A fill's extra requests, 96 instead of 64 (c13b1af0); the queue's p99, 2 ms instead of 1 (22aedb7f) | **Looser, and still so.** They bound costs, not safety. The first is derived; the second has no derivation in the test. |

## The last changes

An independent model reviewer read each changed test, simulator, model and mutation file from 27633fc2 to a2e0beb9, and again each changed or deleted line of those since 34b04c42.
That second reading confirms the verdicts above. None of the reviewed changes was run.

| Test | Verdict |
|---|---|
| Mutation `shrinking_record_needs_three` | **Narrower.** A unit test detects it instead of a scenario, so nothing shows its effect on a recovery. Presumably the scenario saw it only while the witness checker called the product's rule. That scenario remains. |
| `IdleCoreMonitorTest` | Was slightly weaker, with 24 samples for each row instead of 16. Restored. With the revert of P38's confirmation, one of its two new tests is deleted and the other is an expected failure. |
| `test_cores.py`, `test_upgrade_memory_snapshot.py`, `SalvageProtectsWritesInALaterEpoch` | Stricter: one process again (K14), a plain test (L156), and three kept copies instead of one. The last one's case with members that answer has a test of its own. |
| `test_status_names_a_volume_whose_request_does_not_complete` (27633fc2) | As strict. Only its set-up changed: it corrupts the spares' block instead of waiting for their reports of no data. If a spare serves the read, the test fails. |
| The simulated operator, and `model/restart.pml` | Stricter. G219's exemption is deleted, and a crash during a start excuses a wait only before the host has first served. The model crashes at each step of a boot, and keeps its assertion. |
| `ProvesNothingAboutASecondOpening` | Required by G219: a proof now ends when the store serves. A new mutation covers that call. |
| `test_libvirt_instances.py` | Stricter: L146's stall is a plain test, and two waits are gone. An independent model tester had found two tests weaker, for the release's record and the renewed id. Both are restored. |
| `libvirt_host.sh` | It also restarts libvirtd after SIGKILL, which one test sends. Any other crash still ends the host. |
| `NetworkTest`, `test_absent_members.py`, four edited mutations | As strict. They follow a more specific error, a second file of shared memory, and renamed variables. |
| `tests/mutations/run.py` | It now also selects tests with parameters. |
| Fixtures of the clone, deletion, verification, grant, salvage, map reserve and Cinder tests; `rsync` in `packages.txt`; TSan's list | The same assertions, or more. |

`guarantees.md` has no weaker promise than at 27633fc2, and has lost G219's exception. It names two more limits that existed before: a rollback of etcd can take time to detect, and
a placement service of 0.5.0 ignores a salvage.

## Rare failures of full runs

An independent model reviewer found the first two changes as strict, except that the first no longer covers a surviving owner.

| Test | Cause | Change |
|---|---|---|
| `test_markers_of_removed_members_delete_no_replica_of_an_omitted_volume` | In 2 of 48 runs the drain's owner had no member, so it was not killed. Its heartbeats then kept the returning hosts from checking their replicas, and from logging the awaited warning. Nothing was deleted. | The surveyed hosts restart first, so the check always runs. [G247](bugs/G247-owner-of-an-omitted-volume.md) is the product's part. |
| `test_memory_file_on_fuse_is_refused_without_a_reply_from_its_server` | After the assertions, `nbdfuse` deadlocked at SIGTERM. | `run_nbd_server` kills a server 30 s later. |
| `test_full_file_system_of_a_map_pauses_only_its_store` | The planner moved the copy to the host's other store before the map had failed a write, as it did in 5 of 5 runs with slower requests. | Copies are paused until the map has ENOSPC. |

## The remaining changes

A model reviewer who had written none of them read these changes, and ran each test.

| Test | Verdict |
|---|---|
| `test_full_file_system_of_a_map_pauses_only_its_store` (c70618da) | As strict. Every assertion remains, and copies resume before the overwrite and the recovery. The guest's copy is now certain to be on the full store while its requests are checked. |
| `test_markers_of_removed_members_delete_no_replica_of_an_omitted_volume` (9a3833d8) | The same assertions, and the markers must now survive a restart. It **lost** the rare case of a surviving owner, which was a bug. `ReturningHostsReportAVolumeThatWasOmittedDuringItsDrain` restores that case for every run. |
| `run_nbd_server` in `test_memory_file_on_fuse_is_refused_without_a_reply_from_its_server` (9a3833d8) | As strict. It kills only a server that is not remora's, after the assertions, and its exit status was never checked. |
| `deployment_injector.py`, the loss of two hosts during congestion (21add16c) | Required: the log message that it awaited went with shedding. The same hosts are killed and wiped, at any time within the same 9.5 s. So some kills now precede a backlog. |
| `RealTimeBudgetTest` (eb2f311c) | Required by a budget for the process instead of each thread. It still covers the exact share and an hour of idle time. **Looser:** its tolerance grew from 1% of the time to 5%. The upper bound has 1% again, and the lower one 3%, because the shares are 47.8 to 48.8%. |
| `ChangesTheSizeTwiceOnlyForAGuestThatMissedAResizeInAnotherClient` of `server_test.cc` | Stricter by a third growth, and by comparing with the device's size. It had **lost** the check of the first size that the new client reads. Restored, for all three tests that share the code. |

## The repairs of flaky tests

A model reviewer who had written none of them read each changed test and support file from c70618da to 375748bd. It ran only the test that it changed.

| File | Verdict |
|---|---|
| `test_disk_failures.py` | The comparisons with the earlier `filled_bytes` are stricter. The test of a corrupt local block was **weaker**: it read until the repair, so it accepted a repair that needs further reads. It now stops reading at the damage mark. `ReadMarksBlockAndCheckpointKeepsMark` shows that one read sets that mark. |
| `test_host_failures.py`, `test_migration.py`, `test_volume_settings.py` | As strict. The fault still hits a partial copy, and each bound on bytes is unchanged. The paused member's bound now omits only bytes from before the pause. |
| `test_clones.py`, `test_salvage.py`, `test_store_erasure.py`, `guest.py` | The same assertions, after a wait for complete copies. A fault no longer meets a copy that missed the fill by chance. |
| `test_damaged_blocks.py`, `test_health.py`, `test_space.py`, `disk_faults.py` | As strict. Only a set-up or the condition of a wait changed. |
| `test_images.py` | The same assertions. The signal now always arrives during the copy; before, it could also arrive between the attach and the copy. |
| `test_resource_limits.py` | Required by G248: a client that sends nothing no longer occupies a descriptor. The bound is unchanged. |
| `test_clone_layers.py`, `test_activation.py`, `test_nova_driver.py`, `fake_openstack.py` | Stricter: W216's case is new, and K10 and L87 are plain tests. The mocked swap now copies and pivots. |
| `cluster.py` | As strict for remora. It ignores only etcd's log, and only if etcd has not exited by itself. |
| `volume.py` | As strict. A null `min_durable_copies` prolongs a wait. It still fails `require_three_copies()`, which takes a member that misses three inspections of 1 s each. |
| `database.py` | It allows one message, which concerns a lock and no storage. |
| `test_connection_keeper.py` | As strict. The loop hides the exit status of the interrupted read, but the guest's log must still have no I/O error. |
| `test_libvirt_hot_plug.py`, `test_libvirt_instances.py`, `libvirt_host.sh` | No assertion changed. `/dev/kvm` and `/etc/hosts` change only in the host's mount namespace. |
| `real_time_budget_test.cc`, `server_test.cc` | Stricter; they restore the two checks of the previous section. |
| `slice_reader_test.cc`, `chunk_merger_test.cc`, `domain_scenario_test.cc` | The fixtures gain options. The existing tests have the same assertions, or more. |
| `tests/mutations/run.py`, `deletion_rules.toml`, `snapshot_rules.toml`; `demo.py`, `services.py` and `swap_scenario.py` of `tests/openstack` | Only additions. CI does not run the swap scenario. |
| `etcd_client_test.cc`, `monitoring_server_test.cc`, `revocation_list_test.cc`, `test_cinder_driver.py`, `test_libvirt_hook_attachments.py`, `test_upgrade_pending_release.py`, `test_upgrade_rollbacks.py`, `test_libvirt_status_inodes.py` | Only new tests, in which the reading found no race. |
| `export_scenario_test.cc`, `orphan_scenario_test.cc`, `recorded_deletion_test.cc`, `known_issue_test.cc`, `upgraded_instance_test.cc` | Only new scenarios, with fixed seeds. |

It then read the later changes:

| File | Verdict |
|---|---|
| `test_salvage.py`, `test_clones.py`, `test_clone_layers.py`, `test_snapshot_streams.py`, `test_zones.py`, `etcd.py` | The same assertions, after `wait_until_unowned()`. That hides no wrong answer: a salvage that meets the repair after a detach fails, and says to repeat the command. Two tests of `test_clone_layers.py` had the same race, and now wait too. |
| `test_volume_settings.py`, `test_stored_snapshots.py` | The same steps, through shared functions. |
| `test_control_message_crashes.py` | As strict. Every message still gets its kill or restart, and only the final restart waits for the last one. |
| `known_issue_test.cc` | W212's assertion is equivalent. G255's scenarios are new. |
| `test_salvage.py` and `test_store_erasure.py` again (0a75b024) | The same assertions, after a stronger wait. `wait_for_complete_copies()` can return before the members know of the first commit. Its other callers then have their earlier, rare race, and no new one. |

The review ends at 41ff234b.
