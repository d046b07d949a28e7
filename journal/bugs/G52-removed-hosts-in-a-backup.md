# G52: hosts removed since the backup counted as absent

- **Found by** an independent model tester of the operator's tools. It was a regression from L7's fix.
- **Symptom:** with two removed hosts in the backup, one dead host made its volumes unproven.
- **Cause:** the recovery united all lists of hosts, whatever their age.
- **Fix:** `host remove` writes `removed-hosts/HOST` with its revision, and every host copies the last 64 into its labels.
  A recovery ignores a host record that is older than the removal, unless the host may have registered again: a daemon
  or a later volume record lists it, it has published its address, or `--lost` names it.
- **Cost:** one more etcd watch for each host, and one key for each removed host.
- **Limit:** a removal under 0.4.0, or in the last seconds before the loss, is not recorded. That host counts as absent.
- **Failed attempt:** inferring the removal from a daemon's later list of hosts [lost writes](L56-absent-hosts-counted-as-removed.md).
- **Later correction:** the labels lag by seconds, so a recovery with an intact etcd and an older backup still required a host
  that had just been removed. It now also reads the keys in etcd.
- **Tests:** `test_hosts_removed_since_the_backup_are_not_absent`, `test_recovery_reads_a_host_removal_from_etcd`.
  `HostThatWasRemovedSinceTheBackupIsNotAbsent` is an expected failure for the limit.

**Since [wire format 3](../wire-format-3.md),** no program of 0.4.0 joins a cluster, and the tests that ran one are deleted. A backup from before a removal under 0.4.0 still needs `--lost` for that host, because nothing recorded the removal.
