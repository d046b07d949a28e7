# G43: a recovery with an intact etcd stalls a guest that has three copies

- **Found by** an independent model tester of the fixes.
- **Symptom:** after `metadata recover` with the spare's host and two unrelated hosts `--lost`, the volume is unproven
  and its writes wait for another recovery.
- **Cause**, from reading: `SurveyScope::find_missing_data_proof` counts absent hosts across the cluster, even if etcd
  is intact and the owner and all full members answered.
- **Open.**
- **Test:** `test_recovery_with_an_intact_etcd_accepts_a_volume_with_three_online_copies`.
