# G93: a volume with many snapshots cannot be deleted if etcd takes 50 ms

**Found by** an independent model tester of the limits.

**Symptom.** With 128 snapshots and 50 ms of delay on etcd's replies, each `volume delete` failed with `the command expired before it began`.

**Cause.** The check for clones read etcd once for each snapshot, sequentially, within the command's deadline.

**Fix.** It visits the snapshots in key order, and reads the volume's first clone key from the current snapshot on. That read covers each
snapshot up to the key, so a volume without clones needs one. The rule is the same: after the volume's record was read, each snapshot was seen without a clone key.

Rejected: concurrent reads, which still cost etcd 128 requests for each deletion; and one read of all the volume's clone keys, which is unbounded.

**Cost.** If several snapshots have clones, the error names the one with the lowest id instead of the newest.

**Tests.** `SkipsTheCloneKeysOfOtherSnapshotsWithinItsDeadline` and `FindsACloneKeyBehindThatOfAnotherSnapshot`.
