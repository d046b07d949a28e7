# A14: a guest exceeded its I/O limit by stopping its rings

**Found by** an independent model tester of guests: 111 to 266 MiB/s at a limit of 1 MiB/s, by toggling `DRIVER_OK` in a loop.

**Cause.** [P1's fix](P1-limit-lengthens-pause.md) lets the waiting requests pass at each ring stop. They were charged, but the next stop
let the next ones pass too, and the guest decides when its rings stop.

**Fix.** After a stop has expedited requests, the rings give no new request until the limits have covered those. A stop does not wait for
requests in a ring, so a migration's pause stays short. Independently, at most 4,096 requests or 256 MiB pass ahead of the limits.
That bounds what a QEMU gains by marking requests as in flight, or by reporting a pause to libvirt.

**Options.** Expediting only during a prepared migration would let a limit delay `virsh suspend` and `save`. Keeping every delayed request
in its ring would hide the wait from the latency metrics, and let an NBD connection starve the rings.

**Cost.** Two virtual calls for each request. A pause with more than 256 MiB waiting is delayed by the limit.

**Not fixed by it: P1 and P27.** An NBD disk outside libvirt, or with an `iothread`, is drained before anything reports the pause. To drain
Q requests within 50 ms of an unknown instant, the daemon must admit Q requests in every 50 ms, which is no limit. One burst for each
preparation would pass both bugs' short tests, but a guest at its limit spends it at once, long before the pause. Lifting the limit while
libvirt migrates lets a guest escape it, since the guest can prolong that by writing to its memory. Both remain expected failures.

**Tests.** `test_ring_stops_do_not_lift_the_io_limit`, `RequestsStayInTheRingWhileTheLimitsAreExceeded`, and the `RepeatedStops` tests
of `throttled_device_test.cc`.
