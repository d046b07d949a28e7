# G29: a failed thread creation aborts a running daemon

**Found by** an independent model tester of crashes and hangs.

**Symptom.** At `RLIMIT_NPROC`, a host daemon ended with `std::system_error`.

**Cause.** Worker pools, data directories and the unmapping of guest memory created threads on demand, and caught nothing.

**Fix.** All three use `WorkerPool`. A pool that cannot create a thread keeps the task for its other threads. If it has none,
a thread that the daemon starts in advance tries again every 20 ms.

**Cost.** One more idle thread per daemon, and one per store. A daemon that meets the limit while it starts or opens a store still
aborts, because RocksDB cannot continue after that exception.

**Test.** `test_daemon_outlasts_the_thread_limit`.
