# L57: a host with a replaced disk counted as surveyed

- **Found by** an independent model tester of the fixes.
- **Symptom:** two hosts with the last write were absent, and the third had an empty disk. The recovery served older data.
- **Cause:** a replaced store counted only if the outdated record listed it.
- **Fix:** while any host is unsurveyed, the proof also counts each host that lacks a store of its record in etcd or the backup,
  or has one that has never served. The key `orders/HOST/replaced-store` records that for a repeated recovery.
- **Cost:** a backup that predates two disk replacements makes the volumes of one absent host unproven.
- **Remains:** the new store has served before the recovery, and neither etcd nor the backup lists the former one
  (`test_store_replaced_before_the_loss_of_etcd_proves_nothing_without_a_backup`).
- **Tests:** `HostWithAReplacedStoreProvesNothing`, `test_replaced_store_proves_nothing_without_a_backup`.
