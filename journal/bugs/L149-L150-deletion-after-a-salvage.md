# L149, L150: a forced deletion of a detached volume destroyed writes that its salvage lacked

**Found by** an independent model tester of [L59's fix](L59-deletion-destroys-unsalvaged-writes.md), in 4 of 4 runs each. Version 0.5.0 loses the same writes.

**Steps.** On five hosts, stop one copy's host, write, and detach. Stop the other hosts, start the first, and salvage the volume. The salvage reports that it may lack writes.

| Id | Then | Cause |
|---|---|---|
| L149 | Restart the placement service, run `volume delete --force`, and start the hosts. They deleted their replicas. | The salvage was only in the leader's memory, and a detached volume needs none to be deleted. The command also ignored a failure to report it. |
| L150 | Start two or more of the hosts, and run `volume delete --force`. All replicas were deleted. | A deputy opened a new epoch, which made the deletion ignore the salvage. So did a later write that it found. |

**Fix of L149.** The key `salvages/ID` has the salvage's epoch, end and awaited hosts. It is written only while the volume exists, and each deletion removes it. A forced deletion reads it and compares its
revision, so it also obeys a salvage that finishes during its checks. A backup includes the key, and a recovery keeps the newer of the two unless the volume is deleted.
A salvage that cannot be recorded keeps its copy, and fails with another code than `data_loss`, after which a script might continue.

**Fix of L150.** The tombstones name the salvage in any epoch, and a member that answers with a later write makes the deletion fail.
Its first version also counted the release that ends a repair's epoch as a write, which the rerun of L149's script showed: the deletion was refused although nothing had been written.
A deletion ends a running repair, so a repeated salvage might not have helped. The record's `last_write_sequence` now tells the two apart (`ReleaseAfterASalvageBlocksNoDeletion`).

| Option for L149 | Verdict |
|---|---|
| A field in the volume's record | Only the owner may change an attached volume's record. It would not survive a loss of etcd either, because the members that would store it are the silent ones. |
| Refuse each forced deletion without a salvage | It would block the deletion of every detached volume whose hosts are all lost, which has nothing to salvage. |
| Let silent members refuse each forced deletion | Each such deletion would raise `writes_lost` when its hosts return. |
| Store the salvage's time too | Rejected. A new leader has not seen whether a host has answered since, so an attached volume still needs a salvage under the current leader. |

**Cost.** One key for each salvaged volume, and one read for each forced deletion. A salvage now needs a write to etcd. It applies until the volume is deleted: if the volume is
written again, `--force` needs another salvage, while a deletion without it does not.

**Limits.** A leader of 0.5.0 neither writes nor reads the key, and its deletion leaves the key until the next recovery. A loss of etcd's data loses a salvage that no backup has ([L158](L158-salvage-lost-with-etcd.md)).

**Tests.** `SalvageProtectsWritesAfterAChangeOfLeader`, `SalvageProtectsWritesFromAConcurrentDeletion`, `SalvageProtectsWritesInALaterEpoch` and
`AnsweringMemberWithALaterWriteBlocksTheDeletionAfterASalvage` each have a mutation in `deletion_rules.toml`. Others: `SalvageLeavesNoKeyAfterAnUnforcedDeletion`,
`KeepsTheLastSalvageUntilItsVolumeIsDeleted`, `SalvageKeepsItsCopyAndFailsUnlessItIsRecorded`.

## L155, W209: the volume changed between the salvage and the deletion

An independent model tester found both in the fixes above.

| Id | Symptom | Cause |
|---|---|---|
| L155 | The awaited hosts returned, the volume healed, and they were drained or failed again. The deletion destroyed a write that the salvage lacked. | A write below the salvage's end was protected only by host name, and a catch-up copied it to other hosts. |
| W209 | After a complete salvage and a drain, a host that was down during the deletion reported `writes_lost`. The advised recovery restored the volume. | Its tombstone had the salvage's end without the later releases. |

**Fix.** An incomplete salvage describes one state of the volume. It is *outdated* once a later epoch has opened. With awaited hosts it also is once one of them has returned or lost
its member, because the owner of an open epoch then copies writes too, and under a new leader, which has not observed them. An outdated salvage has the end 0, and the existing rules do the
rest: an answering member with any write refuses the deletion, and a silent one keeps its replica. Otherwise releases do not count for silent hosts either, unless a removal or a recovery may have abandoned them.
The salvage's key has a `missing_proof`, possibly empty, if an unread member may have a write that it lacks, or if the volume is attached.

| Option | Verdict |
|---|---|
| Refuse each deletion after an outdated salvage | If no member answers, the salvage cannot be repeated. |
| Refuse while an awaited host is up | A host with a failed store is awaited by each repeated salvage. |
| Compare only the epoch | It misses a catch-up in an epoch that was open during the salvage. |
| Compare the record's revision | The deletion itself changes the record when it ends a repair. |

**Cost.** An incomplete salvage must be repeated after those events, even if nothing was copied.

**Limits.** A host that is up both when the salvage is recorded and at the deletion counts as unchanged. Its own member still keeps its writes, unless its store has failed again.
A removed host, or any silent host after a recovery, may still report a release as a lost write. A command of 0.5.0 does not report that its salvage is incomplete.

**Tests.** `LaterEpochOutdatesAnIncompleteSalvage`, `TemporaryReturnOfAnAwaitedHostOutdatesASalvage` and `ChangeOfLeaderOutdatesASalvageWithAwaitedHosts` each have a mutation, and repeat the
salvage to delete the volume. W209: `SilentMemberObeysTheDeletionAfterACompleteSalvageAndARelease`. `SalvageProtectsWritesInALaterEpoch` now stops the members before the deletion,
which they would refuse, and requires all three copies to remain instead of one.

## L157: a takeover reused the salvage's last sequences

An independent model tester salvaged an owner's unacknowledged writes. A takeover dropped them, the next guest's write got a sequence below the salvage's end, and the deletion destroyed it.
A later epoch now also outdates the complete salvage of an attached volume (`test_takeover_outdates_the_complete_salvage_of_an_attached_volume`, with a mutation). The cost is a second salvage after a repair; without it, a silent member reports `writes_lost` for salvaged writes.

## G245: a hung survivor refused every deletion

The same tester hung the only survivor's device after its salvage was outdated. The member answered from memory and refused the deletion, but no salvage could read it.
A member whose store has an overdue request, as after a failed salvage, now counts as silent, and keeps its writes (`HungMembersKeepTheirWritesInsteadOfRefusingADeletion`, with a mutation).
