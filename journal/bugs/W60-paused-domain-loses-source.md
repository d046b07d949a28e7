# W60: the source died at the end of a paused NBD domain's migration

**Found by** an independent model tester of clients. After the resume, reads of an unwritten disk waited without end. After a
new start on the source, the destination's pending release detached that disk from the new instance.

**Causes.** The background process completed the migration only if the domain arrived running. A start reused the attachment of
the previous instance, so no id told the two apart.

**Fix.** The background process repeats its check until the volumes have switched over. A start ends an attachment that a stopped
domain left on its host, and makes a new one.

**Cost.** Such a start needs a detach and an attach, and is refused on a host in maintenance, as every other start is.

**Tests.** `test_volumes_follow_a_destination_that_arrives_paused` and `test_pending_release_keeps_the_disk_of_a_restarted_source`.
