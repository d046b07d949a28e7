# L59: a forced deletion destroyed writes that only silent hosts had

- **Found by** an independent model tester, as [L58's](L58-forced-deletion-beside-silent-hosts.md) companion. A model reviewer refuted the claim that its rest has no fix.
- **Symptom:** three hosts are silent, the operator salvages the volume from a fourth, and runs `volume delete --force`. The hosts return, and delete writes that the salvage lacks.
- **Cause:** the placement service can ask only members that answer, and a member obeyed every tombstone.
- **Fix:** the tombstone names the salvage's last write. A member with a later one refuses it, by the predicate that the placement service uses, and raises `writes_lost`.
  `metadata recover` then undoes the deletion. That reuses the path of [L76](L76-rollback-permits-parent-deletion.md), and needs no new command.
- **Not built:** a freeze, as in L76. A repaired host that returns months later would stop every command of a cluster whose etcd has lost nothing.
- **Cost:** such a replica keeps its space until a recovery and a second deletion. One field in a tombstone, and the tails in an inventory.
- **Limits:** the salvage's end is only in the tombstone, so after a loss of etcd the deletion's markers win. A host of 0.5.0 ignores the field.
  If the restored volume is unproven, another recovery deletes it.
- **Tests:** `test_write_that_a_salvage_has_missed_survives_the_deletion`, `ReturningMembersKeepWritesThatASalvageHasMissed`,
  `ReturningMembersObeyTheDeletionOfACompletelySalvagedVolume`, `UndoesADeletionOnlyForWritesThatItsSalvageLacks`. The mutations are in `deletion_rules.toml`.

## Two gaps of that fix, found by an independent model tester

- **L143:** a salvage with outdated or unreadable ranges also lacks writes *below* its end, and returning hosts deleted those. Such a salvage now names the
  hosts of the members that it could not read, in `awaited_hosts` of its last request. Their tombstones have the end 0, so they keep any write.
  One lower end in all tombstones was rejected: the members that the salvage has read would then keep their replicas too, even if the others are lost for good.
  A returning member is kept even if it lacks those ranges as well. Defects of a clone's ancestors do not count.
  Tests: `test_block_that_a_salvage_could_not_read_survives_the_deletion`, `UnreadMembersKeepWritesBelowTheEndOfAnIncompleteSalvage`.
- **G212:** the recovery restored such a clone after the deletion of its parent, and did not say so. `incomplete_volumes` now lists every restored clone
  whose parent is not restored. Its inherited reads still wait. Test: `ReportsACloneWithoutItsParentAsIncomplete`.
  They do not fail instead, because a rolled-back etcd also lacks a parent, which a recovery then restores. A fix must keep the parent until each member has obeyed the clone's
  tombstone, which a lost host never does. `ParentOutlivesADeletedCloneThatARecoveryCanRestore` is an expected failure.
