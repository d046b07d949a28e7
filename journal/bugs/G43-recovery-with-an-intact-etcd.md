# G43: a recovery with an intact etcd stalled a guest that had three copies

- **Found by** an independent model tester of the fixes. It was a regression from L7's fix.
- **Symptom:** after `metadata recover` with the spare's host and two unrelated hosts `--lost`, the volume was unproven
  and its writes waited for another recovery.
- **Cause:** `SurveyScope::find_missing_data_proof` counts absent hosts across the cluster, even if etcd is intact.
- **Fix:** etcd's record is a proof if nobody has found a loss, no replica has a newer one, and the owner's host and
  three counted members were surveyed. One of those takes part in every takeover, handover and change of members.
- **Rejected:** trusting every record of an etcd that is not frozen. The hosts that would notice its rollback may be the absent ones.
- **Cost:** none. The proof fails only if the owner's host has missed a rollback of etcd's directory (L19).
- **Tests:** `test_recovery_with_an_intact_etcd_accepts_a_volume_with_three_online_copies`,
  `IntactEtcdProvesARecordWhoseOwnerAndThreeMembersWereSurveyed`.
