# L7: a recovery without three hosts served older data

**Found by** an independent model tester who followed up earlier leads.

**Symptom.** The answering members had missed a change of membership. After `recover --lost`, reads returned older
data, also once the hosts were back, and `salvage` reported a complete copy.

**Cause.** The rebuild took the newest record that it found as current. That holds only with at most two hosts unseen.

**Fix.** `SurveyScope` requires a proof: all members seen, or all hosts but two. Hosts are counted from `--lost`, etcd,
the backup and the running daemons' caches, and a list that lacks a member's host counts as no list. Any other record
gets `missing_proof`. No host acts on it, commands and exports are refused, and `status` names the awaited hosts.
`--accept-unproven` is the operator's declaration. It removes the unseen members, which may hold other data under the
sequences that the volume reuses.

"All members seen" was no proof at first: an owner that reached none of them could commit on three new spares. A new
member now counts only once an earlier one has stored its listing.

**Cost.** With three hosts absent, each volume with a member on one of them waits for a second recovery or the
declaration. Writes wait while the owner reaches no earlier member.

**Tests.** `test_partial_recovery.py`, `PartialRebuildTest`, and `NewMembersCountOnlyOnceAnEarlierMemberKnowsOfThem`.

**What seeds with absent hosts found in the first version.** A claimant whose swap had timed out recognized its token
in the rebuilt record, and served it; the rebuild now clears the token. `detach` succeeded on an unproven record without
an attachment, and the next recovery found one. An absent host kept a restored snapshot's watermark, so its newer store
counted as lost. A guest failed because a recovery had omitted its volume. After an unfinished recovery, the record
that it wrote for an absent host hid that host's address from every later one.

**Rejected.** Letting the takeover wait for the absent members: its heartbeats create replicas and close epochs from
the outdated record, and within one epoch no member refuses it.

**Hosts that nothing names.** The daemons' lists were lost in a restart, and a repeated recovery forgot the hosts that
the first one knew. Each data directory's label now records the number of hosts, and the generation does while data is
unproven. With fewer named hosts, only "all members seen" is a proof. Tests: `test_host_that_nobody_names_is_counted`,
`RepetitionThatNamesFewerHostsProvesNothing`.

**Remains.** A host that joined while every surveyed host was down or cut off from etcd
(`HostThatNobodyNamesMayHoldANewerRecord`). No fix is possible. Take hosts A, B and C. C stops, D joins, and A, B and D
acknowledge a write, as the replacement of a failed host requires. etcd is lost, and only C returns. C's disk, the backup
and `--lost A,B` are the same as if D had never joined, and that recovery must succeed. Only the operator knows of D.

The remainder is fixed in 0.5.0 by [the proof by members](../proof-by-members.md), which needs no count of hosts.

**Since 0.5.0.** [Witnesses](../witnesses.md) replace the host counts, and close the remaining case: one of three members proves nothing.

**More tests:** `test_unproven_volume_waits_for_the_absent_hosts`.

**More tests:** `NewMembersCountOnlyOnceThreeWitnessesKnowOfThem`, `DetachDoesNotSucceedForLackOfAnAttachment`,
`RecordDoesNotPassForTheResultOfAnEarlierSwap`.
