# L60: a member acknowledged a record whose copy was corrupt

**Found by** a review of the store, and reproduced on real processes. A write waited for a third member, and meanwhile its
copy on another member was corrupted. The write was then acknowledged with two intact copies.

**Cause.** An owner repeats uncommitted appends after a reconnection and in a takeover. The store acknowledged a record that
its tail already had without reading it, even after the takeover had failed to read that very copy.

**Fix.** The store verifies the copy first, and logs the record again if it is corrupt. Later appends of the replica complete
after that. A replay by 0.4.0 ignores the second log record.

The seal needed no change: a member whose tail record fails its read counts as missing.

**Cost.** One read for each repeated record, and one more lookup in the tail for each append. Neither was measured.

**Rejected.** Rewriting every repeated record would make a takeover need space in a full store.

**Limit.** Corruption after an acknowledgement is found by a read or the scrub, as for any block.

**Tests.** `RepeatedAppendTest`, `test_corrupt_tail.py`.
