# P22: a short disk stall deleted a running VM's local copy

**Found by** an independent model tester.

**Symptom.** The VM's store was 81% full, and stalled for 5 s during another host's drain. The local copy was removed as surplus, and could not return.

**Cause.** `MemberView::lacks_space()` was true from the admission limit of 80% on. So a member that missed one heartbeat counted as having overflowed.

**Fix.** It is true only if the store reports that it is nearly full, blocks copies, or has a full file system. Any other member gets the replacement delay.

**Cost.** None known.

**Test.** `ShortStallOnAStoreAtTheAdmissionLimitRemovesNoCopy`.
