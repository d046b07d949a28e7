# A5: an unprepared `migrate --force` erased the volume's domain

**Found by** an independent model tester of the guards.

**Cause.** A direct successor has no domain, and a handover did not save the source's. The volume then counted as never
used.

**Fix.** Every change of the attachment saves it.

**Tests.** `RecordChangesTest.HandoverToAnAttachmentWithoutAVmKeepsTheLastOne`.
