# W67: a read failed although an intact copy existed

**Found by** an independent model tester of the core. A block was corrupt on two full members, and the third had missed
it. The read failed as soon as the spare with the intact copy returned, or while an incoming member with it was down.

**Cause.** The fix of G26 waited for a spare only while it was absent, and for an incoming member only beside a lost one.

**Fix.** The read waits for every member that is not lost, and for 10 s after a spare that holds writes has connected.

**Limit.** That time covers three attempts of the fill, and is no proof. A spare cannot answer the read itself: it lacks
the coverage that shows its version to be current. Waiting until it is empty would never end, because damage stops trims.

**Test.** `test_read_waits_for_the_repair_from_a_spare_that_has_returned`.

A later [review of the limits](../contract-limits.md) refuted this limit, and describes the fix.

**More tests:** `test_read_uses_the_only_intact_copy_on_a_connected_spare`.

**More tests:** `ReadOfADamagedBlockRejectsAnOlderVersionOnASpare`.
