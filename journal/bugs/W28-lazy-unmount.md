# W28: a store was created under the mount point after a lazy unmount

Found by an independent model tester of the store.

**Symptom.** The intact store was declared lost, and a new one filled the parent file system.

**Cause.** The map's `ENOENT` counts as corruption, and only a boot checked the mount.

**Fix.** The mount point and the label are checked again before an automatic loss and before every format. No label
is written into a directory without a store, and `/etc/fstab` is read before the directory is created. No cost.

**Test.** `test_store_that_is_unmounted_lazily_is_neither_lost_nor_recreated`.
