# G26: a read of a block without an intact copy never returned

**Found by** an independent model tester of earlier leads, after two disks were replaced and one block of the third was corrupt.

**Cause.** The read failed only once every full member had reported damage. A member on a lost store never answers, and stays listed
because the repair cannot finish.

**Fix.** A member whose host has reported its store lost is not awaited. The members that replace it are, since they may have the block.

**Test.** `test_read_of_a_block_fails_if_its_other_copies_are_on_lost_disks`.

**Correction.** An independent model tester of this fix got EIO while the only intact copy was on a spare that was restarting. A read
now waits for an unreachable spare that is not lost: `test_read_waits_for_a_spare_that_may_have_the_block`.
