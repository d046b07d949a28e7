# W51: an owner counted a readmitted store as lost

**Found by** a model reviewer, from reading, and then reproduced with real processes. Two members' stores were declared lost and
readmitted while their owner kept running. When both were later offline, a read of a block that was damaged in the third failed
with EIO, although they had it intact.

**Cause.** `MemberLink::is_reported_lost` was never cleared. From reading, such a member was also excluded at its first failure, without the delay.

**Fix.** Each report of the member clears the flag. No cost.

**Test.** `test_read_waits_for_readmitted_stores_that_are_offline`.
