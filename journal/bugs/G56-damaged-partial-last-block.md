# G56: a damaged partial last block could not be overwritten

**Found by** an independent model tester of the core, by reading.

**Cause.** If a volume's size is no multiple of 4 KiB, every write to its last block is partial, and first reads the block.
Without an intact copy that read fails, so the documented remedy for damage was impossible.

**Fix.** If the read fails, a write that covers all of the block's sectors within the volume is merged onto zeros.

**Test.** `test_damaged_partial_last_block_can_be_overwritten`.
