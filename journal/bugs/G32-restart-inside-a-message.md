# G32: a planned restart drops a connection after DISC, or inside a handshake or message

**Found by** an independent model tester of the frontends.

**Symptom.** Writes that preceded `NBD_CMD_DISC` failed in a reload, as did an NBD handshake and a half-sent vhost-user message.

**Cause.** The restart state could not describe these states.

**Fix.** It has the handshake's flags and the received part of a message. DISC was already in the unread input.

**Cost.** A partly received NBD write beyond the end of the volume fails with `EINVAL` instead of `ENOSPC`.

**Tests.** `test_nbd_*` in `tests/integration/test_restart_state.py`, and `SocketExporterTest.RestartContinuesAPartialMessage`.

**More tests:** `test_nbd_handshake_continues`, `test_nbd_requests_before_a_disconnect_command_are_answered`.

**More tests:** `RestartDiscardsTheRestOfAnInvalidNbdWrite`.
