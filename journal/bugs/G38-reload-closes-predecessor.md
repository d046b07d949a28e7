# G38: a reload of the source closes the predecessor's connection

**Found by** an independent model tester of the clients.

**Symptom.** After a switchover and a reload of the source, `volume abort-migration` succeeded, but the guest's disk hung.

**Cause.** The new daemon continued only the connections of attachments that etcd lists for its host. A predecessor is not among them.

**Fix.** Each export's connections travel with its volume id and the attachment's state, and the new daemon opens all those
attachments. The record alone still decides which of them serves. The state includes whether the guest was paused on the
owner, so a resumption also starts the automatic abort.

**Cost.** None. The stopping daemon must have the fix.

**Tests.** `test_guest_resumes_on_the_source`, `test_former_owner_stays_connected_and_fenced`.
