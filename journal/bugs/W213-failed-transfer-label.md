# W213: after a failed revert or reimage, the Cinder driver fenced an operator's client

- **Found by** an independent model tester of OpenStack. The rest of G120, widened by G232's retries.
- **Symptom:** a reimage failed before its attach, and an operator then attached the volume. The next attempt, or a later deletion, fenced that client, and overwrote or deleted the volume.
- **Cause:** only a success removed the label `cinder.transfer`, which marks each attachment without a libvirt domain as the transfer's.
- **Fix:** an attempt that fails with a definite outcome removes the label if the volume has no owner. An incomplete volume is still recognized by `is_importing`.
- **Rest (from reading):** the label cannot identify an attachment. It stays after a kill of the driver, an unknown outcome, or a failure that leaves an owner, and a client that attaches then, or between the driver's check and its transfer, is still fenced. A libvirt domain never is.
- **Test:** `test_attachment_after_a_failed_transfer_is_not_taken`.
