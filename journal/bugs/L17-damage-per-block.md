# L17: one corrupt block failed reads and stopped the repair of its chunk

**Found by** independent model testers of the store, of the backup tools and of earlier reports. A read got EIO although each block
had an intact copy. With one corrupt block on the last copy, the other 1,023 blocks of its chunk were never copied.

**Cause.** Damage was a property of a whole request: of a 128 KiB read, and of a fill's slice.

**Fix.**

- A read that every member fails is repeated block by block.
- A fill's source isolates the block, and reports its version without data. The target stores a placeholder of that version, whose checksum
  never matches. It can then cover the chunk, and asks the other sources for the block as for any damaged one.
- A placeholder never replaces the same or a higher version, because those bytes may only be unreadable for now.
- The target writes a checkpoint before it adds the coverage. Otherwise a crash could erase the mark, and three placeholders would
  permit the removal of the real copy.
- An export narrows its range down to the block.

**Rejected.** Bisecting in the target alone repairs scattered damage, but cannot cover a chunk with a block that no source has, and
a replica answers no read of an uncovered chunk. Recognizing a placeholder by a fixed checksum would avoid the checkpoint, but one
real block in 2^32 has that checksum, and a drain copies 2.6 billion.

**Corrections.** The first version stored a placeholder even if the next source had the block, which an existing test caught. The
second asked for every lost block at each heartbeat, which a simulator scenario reported as a livelock. It now waits 3 s.

**Limit.** While a block has no intact copy, no member is removed, so a drain waits until the guest overwrites or discards it.

**Tests.** `FillTest.CombinesSourcesThatAreDamagedInAdjacentBlocks`, `FillTest.BlockWithoutAnIntactCopyStaysDamagedAndItsNeighboursAreCopied`,
`test_read_combines_members_that_are_damaged_in_different_blocks`.

**More tests:** `slice_reader_test.cc`, `BlockWithoutAnIntactCopyIsNotRequestedAtEveryHeartbeat`.
