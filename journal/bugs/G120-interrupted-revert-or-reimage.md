# G120: an interrupted revert or reimage left the volume stuck

- **Found by** an independent model tester of OpenStack.
- **Symptom:** the call could not be repeated. A deletion failed, or made the half-written volume `available`.
- **Cause:** the transfer's attachment survived, and the driver deleted a volume's snapshots first, which is refused for a rollback's target.
- **Fix:** the label `cinder.transfer` is set during a transfer. A later transfer, connection or deletion ends the attachment of a volume that has it or is incomplete. A volume without clones is deleted by one command. The driver repeats a transfer whose host has failed, because Cinder allows no revert in the status `error`.

**Wrong guesses:** that a host's crash gives a transient error code; it gives `failed_precondition`. And that a successful reimage makes a volume `available`; Cinder restores
the previous status, which is `error` after a failed one.

**Tests:** `test_killed_reimage_can_be_repeated_or_deleted`, `test_killed_revert_can_be_repeated_or_deleted`, `test_revert_finishes_after_the_crash_of_its_host`, `test_attachment_after_a_killed_transfer_is_not_taken`.
