# W48: a drain completes while a migration's source can resume

- **Found by** an independent model tester of the fixes.
- **Symptom:** `host drain --wait` succeeds. The migration then fails, and the source takes its volume back onto the
  drained host.
- **Cause**, from reading: only grants and removals call W17's `check_resumable_guests`.
- **Open.**
- **Test:** `test_drain_waits_while_a_source_can_resume`.
