# G25: a store did not open without a free inode

**Found by** an independent model tester, who used up the inodes of each store's file system before a restart.

**Cause.** RocksDB creates files when it opens and in each checkpoint, and the map's reserve held only bytes.

**Fix.** The reserve has 48 empty files. If a creation fails for lack of space, one is renamed to the new name. They are
created again after each deletion and before each update.

**Cost.** 48 inodes for each store.

**Test.** `test_stores_open_without_a_free_inode`.
