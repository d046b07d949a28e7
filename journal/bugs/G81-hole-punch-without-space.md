# G81: a full XFS took the store out of service

**Found by** the expected-failure test for [G24](G24-another-writer-takes-the-reserve.md). Requests still waited after space was freed,
until the daemon was restarted.

**Cause.** On a completely full XFS, punching a hole can fail with ENOSPC. The store treated that like a failed write. It deallocates
after each failed allocation, which is when the file system is fullest.

**Fix.** ENOSPC of a deallocation leaves the store in service, also while it opens. Nothing relies on the content of a free segment.
A format still fails, because it needs the zeros.

**Cost.** Such a segment keeps its space until it is reused or the store restarts, so a map that waits does not get that space.

**Tests.** `SegmentPoolTest.DeallocationWithoutSpaceOnlyPausesTheStore`, and the end of `test_competing_writer.py`.
