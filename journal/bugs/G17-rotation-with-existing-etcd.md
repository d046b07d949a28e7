# G17: a rotation ignored an existing etcd

- **Found by:** an independent model tester of the operator's procedures.
- **Symptom:** After `rotate-authority switch`, the first updated host could not reach etcd, and its guest
  hung.
- **Cause:** Only the cluster's own etcd was probed.
- **Fix:** Every member is probed. One that accepts the current authority must accept the new one.
- **Cost:** Every member of an existing etcd must be up for a step.
- **Test:** `test_rotation_waits_until_etcd_trusts_the_new_authority`.

**More tests:** `test_etcd_with_its_own_certificates_permits_rotation_but_confirms_no_revocation`.
