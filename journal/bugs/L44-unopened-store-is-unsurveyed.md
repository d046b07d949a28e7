# L44: a host whose store did not open counted as surveyed

**Found by** an independent model tester of the fixes.

**Symptom.** Of the three hosts with the last write, two were `--lost`. The third started after etcd's loss with `map/`
absent or `log` unreadable. The recovery reported `may_lack_later_writes` as false, and a forced attach served old data.

**Cause.** `SurveyScope` found unread stores only through the host record's `store_ids`, which come from the watermark
that etcd had lost. The inventory omitted damaged and unusable directories.

**Fix.** The inventory has an entry in `stores` for every data directory, with id 0 if its store did not open. A host is
unsurveyed if an entry is not in `store_ids`.

**Cost.** A defective directory makes its host unsurveyed even if it never held a replica. A host of version 0.4.0
reports no such entry.

**Test.** `test_host_whose_store_does_not_open_is_unsurveyed`.
