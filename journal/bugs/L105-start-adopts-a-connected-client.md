# L105: a domain's start adopts the attachment of a connected client

**Found by** an independent model tester of clients and connectors.

**Symptom.** A client outside libvirt used a volume on `host0`, and a domain that named the volume was started there. If the start succeeded, both
wrote. If it failed for another reason, its release detached the volume, and the client got `EPERM`.

**Cause.** An attach returns the attachment that its host already has. `prepare` and `domain add-volume` linked it whatever its connections.
Only the path of an incoming migration had a check.

**Fix.** Each attempt to attach first lists the volume. It is refused if the attachment on this host has a connection, and waits while the host gives
no count, or has not reopened that attachment. A connection to a stopped domain's attachment is awaited too, because a restarted daemon can still
hold that of an exited QEMU.

An attachment without a connection still becomes the domain's, and a failed start then ends it, as a stop would. The check and the attach are two
requests, so a client that connects between them is not seen. The daemon closes its connection, unless it is root's or the daemon's user's.

**Cost.** One more request for each volume at a start, in parallel. A member of the sockets' group that is connected to an attachment of `volume attach`
now prevents the start. It used to be disconnected, as three cases in `test_domain_sockets.py` asserted; they now reach that rule through `record`.

**Tests.** `test_start_refuses_the_volume_of_a_connected_client`, `test_start_adopts_no_attachment_without_its_connection_count` and
`test_add_volume_refuses_the_volume_of_a_connected_client`.
