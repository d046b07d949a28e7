# G29: a failed thread creation aborts a running daemon

**Found by** an independent model tester of crashes and hangs.

**Symptom.** At `RLIMIT_NPROC`, a host daemon ended with `std::system_error`.

**Cause.** Worker pools, data directories and the unmapping of guest memory created threads on demand, and caught nothing.

**Fix.** All three use `WorkerPool`. A pool that cannot create a thread keeps the task for its other threads. If it has none,
a thread that the daemon starts in advance tries again every 20 ms.

**Cost.** One more idle thread per daemon, and one per store.

**Second fix.** A daemon that met the limit while it started or opened a store still aborted. RocksDB cannot continue after that
exception, so catching it is no fix. The programs now interpose `pthread_create()`, which retries during a daemon's start and in worker
pools' tasks, but never in an event loop. Guests' requests wait during such a start. The test then failed in 3 of 7 runs, because
io_uring cancels a request for which it cannot create a worker, and that failed the store. Such a request is now repeated.

**Tests.** `test_daemon_outlasts_the_thread_limit`, `test_reload_outlasts_the_thread_limit`.
