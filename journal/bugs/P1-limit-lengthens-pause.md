# P1: an I/O limit added seconds to the migration's pause

**Found by** an independent model tester of guests: 3.3 s at 10 MiB/s and a queue depth of 128.

**Cause.** A ring's stop waits for every request that was taken, and those waited for the limit.

**Fix.** While a ring stops, the waiting requests pass at once. They are still charged, so a guest that resumes on the same
host waits for them afterwards.

**Cost.** A migration can exceed the limit by one queue of requests.

**Remains.** NBD does not say that a guest is stopping, so QEMU's 16 requests still wait for the limit. No fix keeps the
limit. A request of 1 MiB at 1 MiB/s must wait up to 1 s, and the server sees the same bytes whether or not the pause begins in that second.
The limit would have to end at the preparation, which may last for hours. The expected failure is in `test_nbd_known_issues.py`.

**Tests.** Those marked P1 in `server_test.cc` and `throttled_device_test.cc`.

**Later.** Under libvirt, the limit no longer delays the pause of an NBD disk: see [the design](../one-writing-instance.md).

**More tests:** `OnlyAStopExpeditesRequestsAndTheirLaterParts`, `ExpeditedRequestsPassAtOnceAndDelayLaterOnes`.
