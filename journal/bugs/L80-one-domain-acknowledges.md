# L80: during a move, one rack alone acknowledged writes

**Found by** an independent model tester.

**Symptom.** With three or four racks, a VM moved into a rack that had a copy and a spare. Until the new copy was complete, that rack had
three of six members. When it was cut off, it acknowledged a write alone, and after its loss no takeover could finish.

**Cause.** The commit rule counted hosts. Only the planner knew of domains, and its limit of two members counted only those that it keeps.
The copy that was about to retire still voted.

**Fix.** [The design](../commit-across-domains.md) has the options.

- `MemberLinks::can_commit()` needs two domains, and two zones for `spread`, if the listed members have that many. Everything that asks whether writes can proceed uses it.
- A spare is trimmed only up to what full members in two domains or zones have, and the planner removes no member before that.
- Every live copy counts against a spare's domain and zone, so the spare leaves when the new copy is listed.
- A spread volume keeps a zone's only copy while it catches up. A grant may not leave the online members in one domain or zone.
- A migration fails if its destination reaches the members of only one domain or zone. The first version missed this, so that guest's writes would have waited.

**Cost.** A move into a domain with two members also moves a spare. With two zones, a `spread` volume's writes now wait while either zone is away.
No format changes. An owner of 0.5.0 keeps the old rule.

**Tests.** `DomainScenarioTest`, the durability checker of all random seeds, `CommitNeedsASecond*`, `SpareKeepsWritesThatOnlyOneDomainHasCompletely`,
and the planner's `CopyIntoADomainWithTwoMembers*`. The mutations are in `domain_rules.toml`.

**Remains.** The domain has three members from the listing of the copy to the removal of the spare, which needs three complete copies.
A loss of the domain in that time loses no write, but the takeover waits for the domain or a salvage.

The expected failure `TakeoverSurvivesTheLossOfADomainDuringAMove` shows it. The data is safe without those three, but they are a quorum of witnesses, and
may have stored a later record. So a fix must also change the witnesses' quorum, which owners of 0.5.0 do not obey.

**Tried and reverted:** the commit `replication: let a takeover proceed without the three members of one domain (L80)`. A probe and a seal may miss three hosts of one domain, and a quorum of witnesses needs two domains.

| Owner's commit rule | Result in the simulator |
|---|---|
| Today's | That test passes, and so do 3,000 random seeds. |
| That of 0.5.0 | The cut-off domain acknowledges a write and fails. The takeover then ends the epoch before that write, in 3 of 3 seeds. Without the change, it waits and keeps the write. |

The second row is that commit's `TakeoverWithoutADomainKeepsEachAcknowledgedWrite`, with the domain condition removed from `can_commit()` and from the checker of acknowledgements.
The surviving members have the same state in both rows, and the record does not say which rule the epoch's owner had. So during a rolling upgrade the change turns a wait into a lost write.
A safe version needs a stored proof of that rule for each epoch, in the record and on the witnesses, and the same rule in the proofs of a recovery.

A takeover that reaches only one domain [adopts writes](../commit-across-domains.md) that no other has. `TakeoverAdoptsNoWriteThatOnlyOneDomainHas` is the expected failure.
