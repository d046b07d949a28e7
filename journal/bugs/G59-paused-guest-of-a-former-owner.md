# G59: a paused guest of a former owner hung after its daemon's crash

**Found by** independent model testers, as a lead. A volume moved while its vhost-user guest was paused, or before, and the source's
daemon was killed and started. The resumed guest's write neither failed nor aborted the migration.

**Cause.** The keeper returns a connection through its attachment's socket. The next daemon created sockets only for attachments
that a record names.

**Fix.** With each connection that it saves, the daemon writes the attachment's restart state to `ID.kept` in the socket directory.
The next daemon opens those attachments as after a planned restart, so the record decides. The keeper also reports a resume that it
has answered.

**Correction.** A guest that paused during the outage could not take its volume back. The keeper reports that pause only when it
returns the connection, and by then the record may have ended the attachment, so it did not count as an owner's pause. The restart state
now has `is_active`, and that pause counts if the attachment was active
(`test_guest_that_the_keeper_paused_takes_the_volume_back`). That test still failed in 3 of 40 runs: if the keeper had also answered the
resume, the daemon saw no pause at all. A returned connection now reports the pause before such a resume.

An independent model tester found that any later pause counted too, so a guest that had run and got errors took its volume back. Only
the pause that a returned connection reports counts now (`test_guest_that_ran_during_the_outage_does_not_take_the_volume_back`).

**Rejected.** The keeper could fail the requests itself, but a missing socket does not prove that the attachment has ended.

**Cost.** One small file, without a sync, for each pause, start or migration.

**A volume deleted during the outage** has no record to open the attachment with. Once etcd confirms the deletion, the daemon now builds one
from the kept size, opens the attachment and ends it. The same applies to the connections of a planned restart, which were closed.

**Limit.** The keeper holds no running guest ([G16](G16-crash-under-a-running-guest.md)). If its attachment ends during the outage, its socket is gone, and
QEMU keeps trying to reconnect. A kept guest also waits if the deletion preceded a recovery without some stores ([G45](G45-guest-of-a-deleted-volume.md)).

**Test.** `test_kept_former_owner.py`.

**Later.** Running guests are kept too, without `ID.kept`: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_running_guests_requests_fail_after_a_fence_during_the_outage`.
