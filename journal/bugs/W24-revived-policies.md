# W24: a recovery revived a cancelled removal, pause or grant

**Found by** an independent model tester who followed up earlier leads.

**Symptom.** After a recovery from an old backup, a host was retiring and copies were paused. After a snapshot's
restore, a host with a guest held a maintenance grant.

**Cause.** The rebuild copied every policy key of the backup, and left those of a restored etcd alone.

**Fix.** From a backup, or after a loss of data, a removal becomes a drain, which the report names, and pauses and grants
end. `Generation.was_intact` tells a recovery on a healthy cluster, which keeps them: forgetting a current grant would
allow a second one. `metadata backup --overwrite` also refuses to replace a backup that is newer than etcd.

**Cost.** The operator repeats these commands.

**Tests.** `EndsRemovalsPausesAndGrantsUnlessEtcdWasIntact`, `test_backup_of_an_older_etcd_does_not_replace_a_newer_one`.
