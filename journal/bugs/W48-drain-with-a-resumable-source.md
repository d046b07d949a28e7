# W48: a drain completed while a migration's source could resume

- **Found by** an independent model tester of the fixes.
- **Symptom:** `host drain --wait` succeeds. The migration then fails, and the source takes its volume back onto the
  drained host.
- **Cause:** only grants and removals call W17's `check_resumable_guests`.
- **Fix:** before `host list` or `status` calls a drain complete, it asks the host for a vhost-user guest or a running
  domain on each volume that has migrated from it. If there is one, it applies W17's check.
- **Rejected:** waiting for an NBD connection too. It cannot take the volume back without a command, and a program that keeps
  its fenced connection open would wait forever.
- **Cost:** one call to a drained host per such volume and status. A host of version 0.4.0 cannot tell the kinds of
  connection apart, so any of them delays its drain.
- **Test:** `test_drain_waits_while_a_source_can_resume`.
