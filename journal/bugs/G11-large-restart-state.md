# G11: a reload with 2 GiB of waiting writes aborts the daemon

**Found by** independent model testers of crashes and of the frontends.

**Symptom.** With 64 MiB of unanswered NBD writes in each of 36 volumes, SIGHUP aborted the daemon or closed every connection.

**Cause.** One protobuf message held all payloads, and exceeded the format's limit. That sets no `errno`, and
`make_errno_status()` returned OK for zero.

**Fix.** Each input or output above 4 KiB has a memory file of its own, which is freed as soon as it is read.
`make_errno_status()` always returns an error.

**Cost.** The stall includes copying the payloads twice. The stopping daemon must have the fix.

**Test.** `SuspendedExportsTest.PassesMoreThanTheLimitOfAProtobufMessage`.
