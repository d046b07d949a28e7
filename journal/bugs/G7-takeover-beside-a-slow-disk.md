# G7: one slow disk livelocked a takeover

**Found by** an independent model tester of the protocol: 17 identical attempts in 90 s.

**Cause.** Every tail record came from the first member that had it, and one timeout discarded all that had arrived.

**Fix.** Fetched records are kept. The holder with the fewest failures is asked, the local one first. Members whose tail
could not be read are tried again if the seal cannot do without them, since a read error may pass.

**Tests.** `OwnerWaitTest.TakeoverReadsTheTailFromAnotherMemberThanASlowOne`.
