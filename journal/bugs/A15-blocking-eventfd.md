# A15: a client's eventfd blocked an I/O thread

**Found by** an independent model tester of guests. A client cleared `O_NONBLOCK` on its call eventfd and filled the counter. Every volume
of that thread then stopped, also after the client's exit.

**Cause.** The daemon set `O_NONBLOCK` once, but the flag belongs to a file description that the client shares.

**Fix.** The daemon reads with `RWF_NOWAIT`. An eventfd has no such write, so an interrupt is an AIO poll request with `IOCB_FLAG_RESFD`,
whose completion makes the kernel signal the eventfd. [The design](../client-descriptors.md) has the options.

**Cost.** An interrupt takes 0.90 µs of CPU instead of 0.36 µs, in a loop of the system calls alone. One in 256 needs a second call, which discards the completions. The daemon and the keeper each need one AIO context.

**Tests.** `test_full_blocking_eventfd_delays_no_other_volume`, `shared_eventfd_test.cc`.
