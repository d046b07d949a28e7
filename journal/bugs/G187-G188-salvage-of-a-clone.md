# G187 and G188: a defect of a parent failed the whole salvage of a clone

**Found by** an independent model tester of the operator's tools.

**Symptom.** `volume salvage` kept no file of a clone with three intact copies, if its parent had lost its copies (G187) or one block (G188).

**Cause.** The salvage read the ancestors like an export does: from complete copies only, and all or nothing.

**Fix.** Each ancestor is surveyed and merged like `salvage --snapshot`, so its spares and unfinished copies count too. Its outdated chunks and unreadable blocks are
reported where the clone inherits them. An ancestor without a readable member is outdated everywhere, and the command prints the cause.

**Rejected.** Passing `damaged_blocks` to the export's reader fixes only G188. For G187 it waits 60 s, and then loses every layer with the one that is missing.

**Cost.** Inherited chunks are read one at a time, like the clone's own. The command fails, and must be repeated, if a member of an ancestor stops answering during the copy.

**The same mistake elsewhere.** An export must be exact, and fails with the block's number. `volume flatten` waited forever and printed nothing, because the owner retries a damaged block.
It now prints the volume's wait reason. After 5 s without progress it reads the next inherited block, and fails if that has no intact copy. A field in the owner's status would be simpler, but needs
new hosts. The flatten stays pending, and copies nothing beyond the listing that has this block.

**Tests.** `test_salvage_of_a_clone_reports_the_ranges_of_a_lost_parent` and `test_damaged_block_of_a_grandparent_is_reported_unless_it_is_overwritten`.
