# L35: the cleanup of an import deletes a volume that a later restore completed

**Found by** an independent model tester of the operator's tools, and by reading the code for L24.

**Symptom.** An import, or a restore that had created its volume, was suspended. The volume was detached, restored and
used. The first command then got a signal, and deleted the volume.

**Cause.** The cleanup deleted by volume id, which `restore --overwrite` keeps.

**Fix.** The request sets `requires_importing`. The placement service checks it on the record that its transaction deletes.

**Limits.** A placement service of 0.4.0 ignores the field. A late cleanup still deletes a detached volume that a later,
failed restore left `importing`. That restore had already given up the content; the serial and the I/O limits go too.

**Test.** `test_suspended_import_keeps_the_result_of_a_later_restore`.
