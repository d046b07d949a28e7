# L47: a store whose `map/` was deleted counted as durable

**Found by** an independent model tester of the fixes. The store acknowledged writes for up to 10 s after the deletion,
until a flush of the map failed.

**Cause.** L32's check covered only `log`. RocksDB keeps its files open, so the deletion of a single one failed no flush at all.

**Fix.** The map holds a descriptor of `CURRENT`, each manifest and each table, and closes it before RocksDB itself deletes the file.
A synced write completes only if all of them still have a link. Otherwise the store is corrupt, and is formatted once two other
full copies answer. An idle store is checked every second.

**Cost.** One descriptor for each table, and one `statx` of the directory for each batch. The files are checked only after its
ctime has changed, and once a second. With timestamps of whole seconds, a deletion can therefore go unnoticed for up to 1 s.

**Rejected.** inotify: a user has 128 instances by default, and the check must not depend on getting one.

**Tests.** `DeletedMapFileTest`, `test_store_with_a_deleted_map_acknowledges_no_write`.

**More tests:** `DeletionOfObsoleteTablesOrOfTheReserveIsNoFailure`.
