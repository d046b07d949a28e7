# A7: a revoked host kept its access to etcd

- **Found by:** model developers, from etcd's source.
- **Symptom:** `cluster revoke` and `host remove` succeeded while the host could still change any key.
  A test's own etcd 3.4.23 confirmed it: the write applied before the CRL was installed, and not afterwards.
- **Cause:** etcd 3.4.23 checks no permission in a nested transaction, so only its CRL keeps a certificate
  out, and the operator installs that.
- **Fix:** Both commands fail until every member refuses a certificate with the revoked serial number, and
  answers the administrator. The CRL is also written for an existing etcd. The previous probe, which guarded
  the reuse of a name, took a timeout for a refusal; it was replaced.
- **Cost:** The first `cluster revoke` of a daemon, and the first `host remove`, exit with 1. So does any
  revocation while a member is down.
- **Test:** `test_revocation_fails_until_every_etcd_member_refuses_the_certificate`, and two in
  `test_external_etcd.py`.
- **Second fix:** A member that had the CRL, but was not restarted, kept its open connections while the command
  succeeded. `cluster install` now writes each CRL to a new file and names that in `etcd.env`, so a refusal proves a
  restart (`test_completed_revocation_has_closed_the_open_connections_to_etcd`). The member's start time would not
  show whether the restart followed the installation. An earlier export also undid a revocation silently, and is now
  refused (`test_earlier_export_does_not_undo_a_revocation_in_etcd`).
- **Third fix:** `join etcd` also refuses credentials that lack a revocation that the machine has
  (`test_join_etcd_refuses_credentials_that_precede_a_revocation`). A new machine has none to compare with.
- **Left open by these:** The operator of an existing etcd can overwrite the CRL in use and omit the restart, which no client can
  detect (`test_revocation_is_incomplete_after_an_overwrite_of_the_crl_without_a_restart`).

A later [review of the limits](../contract-limits.md) refuted this limit, and describes the fix.

**More tests:** `test_revocation_is_complete_once_etcd_has_the_crl_and_has_restarted`,
`test_revocation_does_not_take_a_step_of_the_clock_for_a_restart`,
`test_etcd_with_its_own_certificates_permits_rotation_but_confirms_no_revocation`,
`test_revocation_is_incomplete_while_a_daemon_has_not_loaded_it`.
