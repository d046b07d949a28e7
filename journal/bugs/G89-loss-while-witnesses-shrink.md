# G89: a host is lost while a volume's witnesses shrink to three

Fixed. The simulator found it in 13 of 80,000 seeds.

**Cause.** The [quorum](../witnesses.md) falls from three to two only once three hosts have stored the record with three witnesses.
If one of them is lost before that, the other two cannot announce a new member. No data is lost.

**Fix.** The removal is [announced first](../witnesses.md#g89-from-four-witnesses-to-three). The simulated operator no longer helps.
Tests: `HostLostAtTheRemovalOfAFourthWitnessIsReplaced`, and `test_former_source_may_be_down_when_the_domain_stops`, which had failed 9 of 24 runs and passed 12 of 12.
