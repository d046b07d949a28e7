# G83: a refused start cancelled a failed destination's pending release

- **Found by** an independent model tester of clients. It is a gap in the fix of W56.
- **Symptom:** a destination's daemon crashed at the switchover, and the source resumed. `virsh start` on the destination was refused.
  After the daemon's return, the volume stayed there, and the source's requests waited.
- **Cause:** the start's claim cancelled the pending release, and the refusal removed the claim, so libvirt's `release` had nothing to do.
- **Fix:** a claim that has replaced a pending release stays for that `release`.
- **Test:** `test_refused_start_continues_the_pending_release`.
