# L49: a rolled-back store counted as surveyed

- **Found by** a review of L44's fix, and reproduced on real processes.
- **Symptom:** with two hosts lost and the third one's store behind its watermark, a recovery reported the data as current.
- **Cause:** the inventory listed that store like any other, although it may have lost newer records.
- **Fix:** the inventory marks it. Its records are still used, but its host is unsurveyed and its members prove nothing.
- **Cost:** an attached volume with only two other members, as on three hosts, is unproven after every recovery, because the store may have
  lost the only seal of a takeover. Its guest waits for `--accept-unproven` or `attach --force`. The fix also caused [G84](G84-rolled-back-store-is-kept.md).
  A rollback that the host has not detected still counts as one of the two tolerated losses.
- **First version:** a model tester of the fixes found that a restart after the loss of etcd forgot the detection. The label now records it.
- **Tests:** `test_rolled_back_store_is_unsurveyed`, `test_detected_rollback_outlasts_a_restart_without_etcd`.
- **Lead, read but not run:** `check_watermark` ignores the label if etcd has an older watermark. A boot writes to etcd before it uses the watermark,
  which detects a restored snapshot. So this needs an undetected rollback of etcd (L19) as well. It is unchanged.
