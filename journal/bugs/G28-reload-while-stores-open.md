# G28: a reload while stores open aborts the daemon

**Found by** an independent model tester of the operator's procedures.

**Symptom.** SIGHUP at intervals below 50 ms ended in `std::system_error: Resource temporarily unavailable`.

**Cause.** Linux fails `clone()` while another thread is in `execve()`, and RocksDB creates threads while it opens a map.

**Fix.** A reload destroys the data directories first, as an exit does, which joins the threads that open them. Deferring
the reload was rejected: a start can wait for etcd, or write out a device, for an hour.

**Cost.** Such a reload's stall includes the rest of the opening of a map.

**Test.** `test_reloads_while_stores_open`, which meets the race only by chance.
