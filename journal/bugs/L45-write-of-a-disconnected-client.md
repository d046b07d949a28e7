# L45: a disconnected client's write overwrote a later one

**Found by** an independent model tester of the fixes. An isolated destination's NBD client sent a write and
disconnected. After the partition the destination took the volume, and that write replaced a later, acknowledged one of
the source.

**Cause.** Three things outlived the client: its waiting write, which kept the handover requested; the request for the
release, which TCP delivered after the partition; and a claim that was waiting for etcd.

**Fix.** A destination that has never served fails its writes once all their clients have disconnected, and then stops
requesting the handover or claiming. The source refuses a guest's request for the release after its call has timed out.
The destination computes that time on the source's clock, from the reply to the preparation.

**Cost.** After `NBD_CMD_DISC` the daemon no longer sees the socket close, so such a write waits 2 s for the switchover,
and then fails. The expiry allows for a clock drift of 0.1%, so it is 3.6 s later for each hour of preparation. With
more drift a switchover can become a takeover, which is slower but safe.

**Corrections**, found by an independent model tester of the fix. An I/O limit hid queued writes from the destination, so
writes before the first switchover now bypass it. Counting from the reply's arrival made every release expire after one
delayed reply, so the time counts from the request.

**Rejected.** Dropping the write at `NBD_CMD_DISC` fails a client that sends both at once to a healthy destination.

**Tests.** `test_disconnected_destination.py`, `FailedHandoverTest.RequestForTheReleaseExpiresWithItsCall`.

The remainder is part of the contract: see the [review of the limits](../contract-limits.md).

**More tests:** `LateReplyToThePreparationDoesNotExpireTheRelease`.
