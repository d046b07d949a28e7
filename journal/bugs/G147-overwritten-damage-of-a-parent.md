# G147: a clone's export failed on a damaged block of its parent that it had overwritten

- **Found by** an independent model tester.
- **Cause:** a full export copies the whole parent, and then the clone's own blocks over it.
- **Fix:** the first step skips blocks without an intact copy, and the export fails at its end unless the second has replaced each.
  Copying the parent last would need a set of all of the clone's blocks, and a flatten could release the parent meanwhile.
- **Test:** `test_export_needs_no_damaged_block_of_the_parent_that_the_clone_has_replaced`.
