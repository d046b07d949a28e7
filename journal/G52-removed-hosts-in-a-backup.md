# G52: hosts removed since the backup counted as absent

- **Found by** an independent model tester of the operator's tools. It was a regression from L7's fix.
- **Symptom:** with two removed hosts in the backup, one dead host made its volumes unproven.
- **Cause:** the recovery united all lists of hosts, whatever their age.
- **Fix:** a host of the backup counts as removed if nothing else names it, and a running daemon's list of the same
  generation is newer than its registration. It needs no `--lost`, and its drain is not restored.
- **Cost:** none.
- **Remains:** removed hosts still count if every daemon has restarted or is 0.4.0, or if a restored snapshot lists them.
- **Tests:** `test_hosts_removed_since_the_backup_are_not_absent`, `OnlyALaterListOfTheSameGenerationShowsARemoval`.
