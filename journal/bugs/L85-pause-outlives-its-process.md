# L85: after a migration within one host, a running guest counted as paused

**Found by** an independent model tester of guests. A guest had moved between two QEMU processes on one attachment. Later it ran while
`volume migrate` took its volume, reloaded its driver, and got the volume back.

**Cause.** The first process's ring stop marked the guest as paused on the owner. Only a resume on that connection, or the end of all
connections, cleared the mark.

**Fix.** A start on any connection clears it, unless the attachment has ended. [L84's rule](L84-guest-undoes-migrate-command.md) alone stops the tester's
case, but not one in which a destination's guest causes the switchover.

**Cost.** None.

**Tests.** `PauseEndsWhenAnotherConnectionStarts`, `test_guest_that_has_moved_to_another_process_does_not_count_as_paused`.
