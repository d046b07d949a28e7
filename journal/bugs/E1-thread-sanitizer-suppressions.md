# E1: ThreadSanitizer's suppressions could hide remora's races

**Found by** a model reviewer of the tests' history.

**Cause.** `race:` matches any frame of either stack. The entries for Abseil, `status.h` and spdlog therefore hid every race on
an `absl::Status`, and every race in code that those libraries call.

**Fix.** They are replaced by `Status::Unref`, three classes of spdlog, and `called_from_lib` entries for Abseil. With the narrower list,
the `tsan` stage found no race in remora.

**Failed attempt.** `called_from_lib:librocksdb.so` gave over 2,000 false reports, because it also ignores RocksDB's mutexes.
Its frames often lack symbols, so function names cannot replace `race:librocksdb.so`. That entry stays, and still hides races in
the callbacks of `src/store/rocksdb`. One run without it, in which many daemon tests ended early, reported only RocksDB's own static objects.
