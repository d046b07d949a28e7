# G52: hosts removed since the backup counted as absent

- **Found by** an independent model tester of the operator's tools. It was a regression from L7's fix.
- **Symptom:** with two removed hosts in the backup, one dead host made its volumes unproven.
- **Cause:** the recovery united all lists of hosts, whatever their age.
- **State:** open. Only the lost etcd had recorded the removal. A backup after each `host remove` avoids it.
- **Failed attempt:** inferring the removal from a daemon's later list of hosts [lost writes](L56-absent-hosts-counted-as-removed.md).
- **Test:** `test_hosts_removed_since_the_backup_are_not_absent`, an expected failure.
