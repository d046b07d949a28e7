# W53: a guest that was paused during a reload could not resume after a failed migration

**Found by** a model reviewer, and by an independent model tester of the protocol.

**Cause.** A pause counted as the owner's only while an epoch was serving, and so not during the attachment's own takeover.

**Fix.** It counts unless the attachment has ended. The destination still decides whether the volume may return.

**Test.** `test_pause_during_takeover.py`.

**More tests:** `test_guest_that_was_paused_during_a_reload_resumes_after_a_failed_migration`.
