# L28: a recovery returned a volume to a fenced attachment

**Found by** the simulator, which then excused it, and shown on real processes by an independent model tester.

**Symptom.** `attach --force` succeeded on two members. Those hosts and etcd's data were lost, and after the recovery
the fenced guest read and wrote again.

**Cause.** A takeover needs only all members but two, and the members that it sealed discarded its claim.

**Fix.** A member stores the latest claim beside its record, and the rebuild applies that claim's attachment, but not
its member list. If the unseen members suffice for a takeover, the attachment is [unproven](L7-unproven-records.md) until
`attach --force` or `--accept-unproven` names the owner. The simulator's exemption is gone.

**Cost.** After a recovery that sees fewer than three members of an attached volume, its guest and its repair wait for
one of those commands.

**Tests.** `test_fenced_owner_stays_fenced_if_the_hosts_of_the_takeover_are_lost` and
`FormerOwnerStaysFencedIfTheOnlyRecordOfATakeoverIsLost`, which replaces a scenario that asserted the bug.

**Rejected.** Making a forced takeover wait for three hosts. A three-host cluster whose owner has died could then not
even be read, and that is far more common than a loss of etcd.

**Closed by the [witnesses](../witnesses.md).** An exclusion that only unseen members had stored let a takeover seal fewer members than the
rebuild assumed. An excluded member now stays a witness, and a seal needs a quorum of those. A recovery proves a record only if fewer than a quorum are unseen,
so it sees the claim: `NoTakeoverIsHiddenByAnExclusionThatOnlyUnseenMembersStored`.

**More tests:** `AttachmentIsUnprovenIfTheAbsentMembersSufficeForATakeover`.
