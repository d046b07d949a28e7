# L59: a forced deletion destroyed writes that only silent hosts had

- **Found by** an independent model tester, as [L58's](L58-forced-deletion-beside-silent-hosts.md) companion. A reviewer refuted the claim that its rest has no fix.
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
