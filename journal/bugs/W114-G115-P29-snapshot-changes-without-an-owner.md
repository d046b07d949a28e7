# W114, G115, P29, G197: snapshot changes relied on an owner to finish them

**Found by** independent model testers of snapshots, of the store and of combined faults.

The placement service changes a volume's snapshots, and needs no owner for that. But it left three steps to one.

| Id | Symptom | The owner's step | Fix |
|---|---|---|---|
| W114 | A member that was silent during `snapshot create` and `delete` of a detached volume kept the deleted blocks, and `verify` reported a data loss. | Heartbeats pass the record to the members beyond the quorum. | `MemberRefresher` compares each member's `snapshots_version` 10 s after a change and at a leader's start, until all have the record. `verify` does so first. |
| P29 | With the owner down, deleting the newest snapshot freed nothing. | It raises `snapshots_decided_through` once a later write is committed. | The deletion does, from the commit points that three members report. |
| G115 | After a recovery with the owner down, `snapshot delete` and `volume clone` failed until the replacement delay had passed. | Its takeover opens the recovered record, which members rank below their own until then. | A deputy takes over at once, if nobody has claimed the volume since the recovery. |
| G197 | The same after a host had failed during its takeover. G115's finder predicted it, and a scenario showed it. | The same | A deputy takes over 10 s after that host is seen down. |

| Rejected, by reading | Why |
|---|---|
| W114: set `needs_repair`, as a change of settings does | Each snapshot command would cause a takeover, with which the next command conflicts. The swap cannot know which members will miss it. |
| P29: always decide the deleted sequence | An idle volume could not be cut there again. The mutation `deleted_cut_needs_later_commit` shows that. |
| G115: members store the snapshots of a claim | A claim may come from an etcd that has lost data, so this changes what a recovery may trust. |
| G115: a deputy at once for every unfinished takeover | A restarting host claims before the placement service sees it up, so the deputy could fence it. |

A host that boots during the recovery can look down for a moment, so a deputy may precede its claim, and delay its guest by one takeover.
A delay of 1 s (`placement: delay the deputy of a recovered volume by 1 s`, reverted) would avoid that, but the first deletion after the recovery then expired.

**Cost.** One inspection of each member of a detached volume with snapshots, after a change and after a change of leader. One more round
trip in a deletion whose sequence is undecided.

**Tests.** `SnapshotScenarioTest`: `MemberOfADetachedVolumeReceivesTheChangesThatItMissed`, `VerificationUpdatesAMemberThatMissedASnapshot`,
`DeletionOfTheLastSnapshotFreesItsVersionsWhileTheOwnerIsDown`, `DeletionSucceedsAfterARecoveryWithoutTheOwner`,
`DeletionSucceedsAfterTheOwnerHasFailedDuringItsTakeover`.
