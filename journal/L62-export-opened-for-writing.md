# L62: an export that QEMU has opened for writing is not verified

**Found by** an independent model tester of the operator's tools. After `qemu-io -c read` and one flipped bit, `volume import`, and
`volume restore` of an export with `--host`, copied wrong data silently. docs/backup.md promised a refusal.

**Cause.** Such a file is treated as an ordinary image ([L15](L15-export-checksums.md)).

**No full fix is possible.** QEMU does not update the checksum, so a flipped bit and a guest's write leave the same file. Refusing
every mismatch would break exporting a volume, repairing the image and importing it, which 0.4.0 allows. The commands now say that
they verify nothing, and the manual says when.

**Test.** `test_import_reports_that_a_modified_export_is_not_verified`, which ends with an expected failure.
