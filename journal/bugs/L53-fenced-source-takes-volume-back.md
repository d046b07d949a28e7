# L53: a fenced source took its volume back

**Found by** an independent model tester of the core. A migration's source was partitioned after the switchover, and its
guest resumed. `host fence` of it and `attach --force` on the destination succeeded. After the partition the source aborted
the migration, and its guest wrote.

**Cause.** Both commands ignored the record's predecessor, which is the right to abort. The source also kept
requesting the abort after its guest had exited.

**Fix.** Both make the owner remove the predecessor and a recorded abort, unless it has written. A guest's disconnection
ends the request.

**Cost.** `host fence` calls the owner of each volume that last migrated from the host. If that owner is silent or runs
0.4.0, a member must show that it has written, or the command fails.

**Correction**, found by an independent model tester of the fix. That call came first, and failed for ever after an
unrecorded abort. It now follows the fence of the host's attachments.

**Test.** `test_fenced_source.py`.
