# L24: a suspended restore completes a later one

**Found by** an independent model tester of the backup tools.

**Symptom.** Restore A was suspended after its copy. The volume was detached, and restore B failed halfway. A then
exited with 0, and a guest could attach the incomplete volume.

**Cause.** The request that clears `is_importing` named the volume, but not the transfer.
The cleanup of a failed import had [the same mistake](L35-cleanup-deletes-restored-volume.md).

**Fix.** The final request carries `restore_transfer_id`, which the owner compares with the attachment in the same swap.
Daemons of 0.4.0 already check that field.

**Cost.** An import that is detached between its last write and its final request fails.

**Test.** `test_suspended_restore_does_not_complete_a_later_restore`.
