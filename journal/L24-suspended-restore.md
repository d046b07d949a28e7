# L24: a suspended restore completes a later one

**Found by** an independent model tester of the backup tools.

**Symptom.** Restore A was suspended after its copy. The volume was detached, and restore B failed halfway. A then
exited with 0, and a guest could attach the incomplete volume.

**Cause.** The request that clears `is_importing` named the volume, but not the transfer. The cleanup of a failed import
had the same mistake: it deleted the volume by id, also after another restore had completed it.

**Fix.** The final request carries `restore_transfer_id`, which the owner compares with the attachment in the same swap.
Daemons of 0.4.0 already check that field. The cleanup sets `requires_importing`, with which the placement service keeps
a complete volume.

**Cost.** An import that is detached between its last write and its final request fails.

**Tests.** `test_suspended_*` in `tests/integration/test_interrupted_transfers.py`.
