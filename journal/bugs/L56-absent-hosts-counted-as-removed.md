# L56: a recovery counted absent hosts as removed

- **Found by** an independent model tester of the fixes. It was a regression from the fix of [G52](G52-removed-hosts-in-a-backup.md).
- **Symptom:** despite a current backup and `--lost` for three hosts, an outdated record passed as current, and served overwritten data.
- **Cause:** a host counted as removed if a daemon's later list lacked it. That daemon had read its list from the empty etcd.
- **Fix:** that inference is deleted, because absence from a list is no evidence of a removal.
- **Cost:** G52 needed another fix.
- **Test:** `test_host_list_of_an_empty_etcd_shows_no_removal`.
