# G106, P26, G108: snapshots and ancestors had a weaker read path

- **Found by** independent model testers of limits and of snapshots.
- **Symptoms:**
  - G106: eight clones with 1,024 reads in flight on three slow devices completed none in 45 s.
  - P26: one paused host of a parent stalled its clones for 3 s in every 13.
  - G108: a snapshot whose blocks were on spares was unreadable while the owner was down.
- **Cause:** `MemberSnapshotReader` had none of the owner's rules. It repeated a read after a timeout of 3 s, without a bound in flight, so saturated
  members served only reads that had timed out. It did not hedge, and never asked a spare.
- **Fix:** it has no timeout, and uses the owner's `HedgePolicy`, `MemberReadState` and `SliceMerger`. See [snapshot-reads.md](../snapshot-reads.md).
- **Related, from reading:** a trim between a member's check of its coverage and its lookup could have returned zeros, from a spare that the record
  already listed as incoming. A trim now fails the running reads.
- **Tests:** `SnapshotReadTest`, `MemberSnapshotReaderTest`, `TrimFailsARunningSnapshotRead`, and the mutations `merged_snapshot_needs_coverage`,
  `merged_snapshot_omits_later_writes`, `trim_cancels_snapshot_read` and `unchecked_spare_is_ignored`.

## G213: without the timeout, a hung member kept a round from ending

- **Found by** an independent model tester of reads and quorums.
- **Symptom:** with one copy hung, and the other two damaged in different blocks of one read, a snapshot's read waited without end.
- **Cause:** only the end of a round reported the damage, on which callers split the read, or reloaded the record. A round ends when no attempt is pending.
- **Fix:** once a request has waited 250 ms and has no further member to ask, a damaged read of several blocks is split. Any other request reloads the record,
  unless a member has answered in that time. A read of one block still waits, because the hung member may have its only intact copy.
- **Tests:** `OnlyADamagedReadOfOneBlockWaitsForAHungMember`, `FindsANewMemberWhileTheKnownOneIsHung`.
