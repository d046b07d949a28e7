# L60: a member acknowledged a record whose copy was corrupt

**Found by** a review of the store, and reproduced on real processes. A write waited for a third member, and meanwhile its
copy on another member was corrupted. The write was then acknowledged with two intact copies.

**Cause.** An owner repeats uncommitted appends after a reconnection and in a takeover. The store acknowledged a record that
its tail already had without reading it, even after the takeover had failed to read that very copy.

**Fix.** The store verifies the copy first, and logs the record again if it is corrupt. Later appends of the replica complete
after that. A replay by 0.4.0 ignores the second log record.

The seal needed no change: a member whose tail record fails its read counts as missing.

**Regression.** An independent model tester of the fix paused a member with a disk of 20 requests/s for 5 s every 20 s. Each
reconnection read all 500 records again, and no write completed in 115 s. A write or read of a copy now counts as its
verification until the store restarts, the promised epoch changes or a read of it fails. Concurrent repetitions share one read.
The writes then complete in 0.8 s, as before L60.

**Cost.** One read for each repeated record in each boot and epoch. A takeover with that disk and those records took 47 s,
against 26 s before L60. Two more lookups in the tail for each append were not measured.

**Rejected.** Rewriting every repeated record would make a takeover need space in a full store.

**Limit.** Corruption after an acknowledgement is found by a read or the scrub, as for any block. So is corruption
of a copy that was written or read in the same boot and epoch.

**Tests.** `RepeatedAppendTest`, `test_corrupt_tail.py`.

**More tests:** `test_member_rewrites_a_corrupt_record_before_it_acknowledges_the_repetition`.
