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

**Limits.** A leader of 0.5.0 neither writes nor reads the key, and its deletion leaves the key until the next recovery. A loss of etcd's data loses a salvage that no backup has.

**Tests.** `SalvageProtectsWritesAfterAChangeOfLeader`, `SalvageProtectsWritesFromAConcurrentDeletion`, `SalvageProtectsWritesInALaterEpoch` and
`AnsweringMemberWithALaterWriteBlocksTheDeletionAfterASalvage` each have a mutation in `deletion_rules.toml`. Others: `SalvageLeavesNoKeyAfterAnUnforcedDeletion`,
`KeepsTheLastSalvageUntilItsVolumeIsDeleted`, `SalvageKeepsItsCopyAndFailsUnlessItIsRecorded`.
