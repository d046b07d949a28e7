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
now has `is_active`, and the first pause of an attachment that was active and has not served since counts
(`test_guest_that_the_keeper_paused_takes_the_volume_back`).

**Rejected.** The keeper could fail the requests itself, but a missing socket does not prove that the attachment has ended.

**Cost.** One small file, without a sync, for each pause, start or migration.

**Limit.** The requests still wait if the volume was deleted during the outage, as they do for any guest whose socket is gone.

**Test.** `test_kept_former_owner.py`, with an expected failure for the deletion.
