# G71: `join` with credentials from before a rotation cut off the machine's other daemon

**Found by** an independent model tester of the operator's tools. `join placement` with an old directory exited with 0. The machine's
running host followed the replaced `ca.crt`, refused its peers, and its guest's writes stalled.

**Cause.** `join` compared only the cluster's name, and lacked the check of `cluster install`.

**Fix.** It makes that check against each certificate that stays on the machine and that the machine's `ca.crt` accepts.

**Cost.** A machine with another daemon that has missed a rotation needs `cluster install --force` before the join.

**Test.** `test_join_refuses_credentials_that_precede_a_rotation`.
