# K18: etcd 3.4.23 checks no permission in a nested transaction (open with that release)

- **Found by** [reading etcd's source](../access-control.md).
- **Symptom:** any certificate that etcd accepts can change any key.
- **Cause:** a bug of etcd. Debian 12 has no fixed release, and remora cannot add the check.
- **Remedy:** [a later etcd](../../docs/security.md#what-a-compromised-host-can-still-do).
- **Test:** `AccessControlTest.DeniesAWriteInANestedTransaction`. It is an expected failure with 3.4.23, and passes with 3.4.45.

With 3.4.45, all 42 tests of `etcd_test` passed. So did 91 integration tests of security, revocation, roles, deployment, an existing etcd and recovery, beside N47's
expected failure. That etcd was no official binary: it was built with Debian's Go 1.19 and its older libraries. The client remained 3.4.23's `etcdctl`.

3.4.45 denies the Status call to hosts and to the placement service, so they do not detect a restored etcd by its log (K8). No test failed for that.
By their source, 3.5.32 and 3.6.12 permit the call again. They were not run.
