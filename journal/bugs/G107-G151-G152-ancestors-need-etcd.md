# G107, G151, G152: a clone's host did not know or reach its parent's members

- **Found by** independent model testers of snapshots and clones.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G107 | After a switchover without etcd, inherited reads waited. | Only a serving owner opened the ancestors. | The preparation opens them, and keeps them open. |
| G151 | A clone migrated to a host that could not reach its parent. | The probe covered only the clone's members. | A preparation first lists one block of each ancestor, through the host's cache. |
| G152 | Without etcd, inherited reads waited beside two online copies. | The cache reloaded the members only after all had failed. | It probes each member every 10 s, and reloads the record if one fails. A load that waits no longer delays retries. |

- **A regression of that fix, from reading:** after a rollback of etcd, the reload could replace working members with an old record's. A member now stays until it fails.
- **Cost:** a clone's preparation takes one more round trip, and an etcd read if the host has no other clone of that parent. Neither is in the pause.
  A clone whose parent is unreadable everywhere no longer migrates. `attach --force` does not probe the ancestors.
- **Limits:** a link to the parent that fails after the preparation does not stop the switchover. The guest may already run on the destination, and a refusal
  would stop its writes too. A parent's move that precedes etcd's failure by under 10 s can be missed.
- **Tests:** `InheritedBlocksNeedNoEtcdAfterASwitchover`, `MigrationNeedsADestinationThatReachesTheParent`,
  `InheritedBlocksNeedNoEtcdAfterTheParentHasMoved`, `RetriesAKnownMemberWhileTheRecordIsBeingLoaded`, `KeepsAWorkingMemberThatARolledBackRecordLacks`.

## G211: the fix of G151 put etcd into the pause of an unprepared migration

- **Found by** an independent model tester of reads and quorums.
- **Symptom:** without etcd, an unprepared `volume migrate` of a clone failed after 4 to 8 s. A stall of etcd lengthened its pause by as much.
- **Cause:** a direct handover probed the ancestors too, and the cache first loads an unknown ancestor's record from etcd.
- **Fix:** only a preparation probes them. The pause must contain no request to etcd, which outranks the check.
- **Open:** G151 remains for unprepared migrations, whose inherited reads wait until the destination reaches the parent. The command could carry the
  ancestors' members, which needs a change of the protocol.
- **Tests:** `UnpreparedMigrationNeedsNoEtcd`. `UnpreparedMigrationNeedsADestinationThatReachesTheParent` is an expected failure.
