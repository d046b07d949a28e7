# W3: a repeated `host fence` succeeded while the host still wrote

**Found by** an independent model tester of recorded histories.

**Cause.** A forced claim replaces the guest's attachment before the seal, so the volume belonged to no host.

**Fix.** The record lists `unfenced_hosts` from the claim until an epoch serves, which includes the lease wait. A second
`detach --force` therefore waits for that too.

**Cost.** One more etcd write after a takeover from another guest, which does not delay its I/O.

**Tests.** `test_repeated_fence_fails_while_the_host_still_has_three_members`.
