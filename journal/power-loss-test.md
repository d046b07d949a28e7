# Testing the sync path on real file systems

SIGKILL keeps every completed O_DIRECT write, so no test outside the simulator needed `RWF_DSYNC`.

The disk is a loop device over `nbdfuse` over nbdkit's cache filter in write-back mode. A flush reaches the
image file, and SIGKILL of nbdkit drops the rest. The test machine had no `/dev/nbd0`, which would have
saved the FUSE layer. The disk drops all unflushed writes; torn and reordered ones remain the simulator's.

| Build | ext4 and XFS, thin and preallocated, and a raw device |
|---|---|
| Unchanged | 5 of 5 pass |
| Without `RWF_DSYNC` | 5 of 5 fail: acknowledged data differs |

- The first version ran `dev kill` before it dropped the caches. The build without `RWF_DSYNC` survived
  one of two such power losses, presumably through an unrelated flush in that interval. The test now
  signals the processes itself, right after the last acknowledgement.
- The raw case found a fault: a thin store reserved space with `fallocate`, which a block device refuses.
- In the raw case only the log is on that disk, and in no case is etcd.
