# L1: the cleaner destroyed a block after a read error

**Found by** an independent model tester of the guards. While 35% of reads failed for a few seconds, 16 to 24 of 16,384
blocks vanished from all three hosts.

**Cause.** The segment scan turned a failed read into zeros, so that the checksum test would mark the block. The relocator
could not tell those zeros from corrupt bytes. It copied them and freed the segment with the intact block.

**Fix.** An unreadable block has no data, and the relocator skips it. Its segment stays held for 5 s, since it now has the
fewest live blocks and would be the next victim every time.

That retry exposed a second path: 16 failed reads in a row took a store out of service, and repeated reads of one bad
sector on an idle last copy reached that count. Only distinct addresses count now.

The log scanner and the loader already refuse to open after a read error. Foreground reads change no stored data.

**Cost.** A segment with an unreadable block is freed only once the block is readable, repaired or overwritten.

**Tests.** `CleanerTest.KeepsBlocksThatItCannotRead`, `BitRotTest.OneUnreadableSectorLeavesTheStoreInService`.
