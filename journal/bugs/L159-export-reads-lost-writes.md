# L159: an export read a member with lost writes

- **Found by** an independent model tester. Release 0.5.0 has it too.
- **Symptom:** two disks were rolled back, the third copy's host was removed, and that host returned while it was still listed. `volume export` succeeded with an image that the volume never had.
- **Cause:** the export judged a slice by its coverage alone. That member has the lost writes under sequences that the volume has reused.
- **Fix:** the command skips a member whose host reports lost writes. If the report first appears during the export, at the latest in its final read of the record, the export fails. It works with hosts of 0.5.0.
- **Not built:** a refusal by the member. The salvage needs the same request, so that would change the protocol, and the member too learns of the loss only from a heartbeat.
- **Remains** (from reading): an export that ends between that host's return and its first report.
- **Tests:** `SkipsAMemberWithLostWrites`, `FailsIfASourceReportsLostWritesLater`.
