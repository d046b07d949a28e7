# Guest memory on btrfs, ZFS, NFS or overlayfs was refused

**Found by** an independent model reviewer, before a release. The fix of [A16](A16-lingering-socket.md) had caused it.

**Cause.** To refuse FUSE, the daemon refused every memory file without a block device or seals. These file systems report no block device
either, and libvirt keeps shared memory in a file under `/var/lib/libvirt` by default. An upgrade from 0.5.0 disconnected such guests.

**Fix.** Only a file that supports polling is refused, which identifies FUSE. See [the options](../client-descriptors.md#recognizing-a-fuse-file).

**Cost.** Three system calls for each mapped file, instead of at most one. FUSE stays refused, whoever has mounted it.

**Tests.** `test_memory_file_on_overlayfs_is_served_across_a_reload`, `test_memory_file_on_fuse_is_refused_without_a_reply_from_its_server`.
