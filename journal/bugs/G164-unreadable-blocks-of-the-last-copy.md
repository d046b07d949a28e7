# G164: a repair's retries failed the store with the last copy

- **Found by** an independent model tester.
- **Symptom:** the last copy of a volume had 16 unreadable blocks. Its store failed within 5 s of the repair's start.
- **Cause:** once the rest was copied, the fills asked only for those blocks. The idle store had no successful read to reset its count of failures.
- **Fix:** after 16 failures the store reads its superblock, and fails only if that read fails too.
- **Test:** `BitRotTest.ManyUnreadableBlocksLeaveAStoreWithAReadableSuperblockInService`.
