# N24: a store without its reserve did not open on a full file system

Recorded as a limitation of 0.4.0. Each run may use half of `map/reserve`, so a few restarts on a full file system used it up.

**Cause.** RocksDB writes a manifest when it opens. The store had free segments to give it, but only the open map says which.

**Fix.** After `ENOSPC`, the map opens read-only, and its first update waits for space. The store then does what it does for any
full map: it deallocates free segments, and the opening fails. The next attempt, a second later, finds that space. The file system
is synced first, so that no segment is freed by a checkpoint that a power loss could undo.

**Cost.** One more replay of the log.

**Limit.** Without a free segment, or beside a writer that takes the space within that second, the store still waits for space.

**Test.** `test_store_without_its_reserve_opens_on_a_full_file_system`.
