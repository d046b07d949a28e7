# L57: a host with a replaced disk counted as surveyed

- **Found by** an independent model tester of the fixes.
- **Symptom:** two hosts with the last write were absent, and the third had an empty disk. The recovery served older data.
- **Cause:** a replaced store counted only if the outdated record listed it.
- **Fix:** while any host is unsurveyed, the proof also counts each host that lacks a store of its record in etcd or the backup,
  or has one that has never served. The key `orders/HOST/replaced-store` records that for a repeated recovery.
  A new store that had served before the loss of etcd still passed, if no backup listed the former one. So the labels of a
  host now record the revision at which it last lost a store, and it counts for each older record. A store that first serves
  after a recovery counts for the records of earlier generations.
- **Cost:** after two disk replacements and without a later backup, the older records of one absent host are unproven.
- **Limit:** a replacement under 0.4.0 has left no such trace.
- **Tests:** `HostWithAReplacedStoreProvesNothing`, `test_replaced_store_proves_nothing_without_a_backup`,
  `test_store_replaced_before_the_loss_of_etcd_proves_nothing_without_a_backup`, `test_store_replaced_between_two_recoveries_proves_nothing`.

In 0.5.0 [the proof by members](../proof-by-members.md) replaces these rules.
