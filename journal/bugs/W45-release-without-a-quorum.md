# W45: a failed `volume detach` stopped reads, and applied when a member returned

**Found by** an independent model tester of the core.

**Cause.** The owner appended its release although fewer than three members were reachable. A release cannot be
withdrawn.

**Fix.** A detach or a direct handover is refused without that quorum. That alone left the tester's script failing, since
an idle owner had not noticed the crash yet, so a detach first asks the members again. A handover does not, because that
would lengthen the pause; `volume show` then names both hosts.

**Test.** `DelayedCommandTest.ReleaseDoesNotBeginWithoutThreeMembers`.
