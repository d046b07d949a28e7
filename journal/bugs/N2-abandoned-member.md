# N2: an abandoned member's writes were erased when it returned

**Found by** an independent model reviewer of the documents, which admitted it. Two members are rolled back unnoticed, and
the third stays away beyond the replacement delay, so a takeover ends the epoch too early.

**Cause.** Nothing compared the returning replica with that end. A removed one was deleted. A listed one rejoined with
sequences that the next epoch had reused, so the copies differed.

**Fix.** A replica whose commit point exceeds the recorded end of its epoch refuses every owner, and is kept until its
volume is deleted. The tombstone carries the ends, which the record drops after the removal. `status` reports
`writes_lost`, and `volume salvage --lost-writes` copies the replica.

**Limit.** The takeover still proceeds after the delay, which G14 needs. A replica that holds the lost writes only in its
tail cannot tell them from unacknowledged ones. Commit points reach it with the next write, or within 250 ms.

**Wrong guesses.** The commit point need not belong to the stored record's epoch: a member that answers a seal can receive
the new epoch's commit points before its record. Exempting members that know the claim then failed in the simulator, where one
was rolled back between two requests. The label now names the last epoch that sent a commit point.

**Test.** `test_abandoned_member_keeps_the_writes_that_two_rollbacks_lost`.

**Remains.** `test_read_after_two_rollbacks_returns_the_last_write` is an expected failure. Suppose that the two members
had instead crashed before those writes, and that the third was destroyed. etcd and every running host would have the same
state, and the volume would have to serve. Only a record of each commit outside the members could tell the two apart.

**Fixed in 0.5.0:** no timeout ends the wait. See [restart evidence](../restart-evidence.md).
