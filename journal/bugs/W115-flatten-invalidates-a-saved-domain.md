# W115: a flatten made a saved domain unrestorable

- **Found by** an independent model tester: `virsh managedsave`, `volume flatten` and `virsh start` ended with "the saved state is older than the volume".
- **Cause:** the internal attachment that flattens a detached volume was recorded as its last writer.
- **Fix:** its records change neither the last writer nor the last write, however its epoch ends.
- **Limit:** a flatten that a deputy, an export's attachment or another guest continues still counts as a write. That only refuses a restore.
- **Test:** `RecordChangesTest.CopiesOfAnInternalAttachmentAreNoWrites`.
