# L36: a restore reads a base that was replaced after its check

**Found by** an independent model tester of the operator's tools.

**Symptom.** A full export with `--overwrite` replaced a base while a restore waited for its attachment. The restore exited
with 0, and the volume had the old overlay on the new base.

**Cause.** The check closed the files, and `qemu-img` opened their paths again.

**Fix.** [`ExportReader`](L16-long-export-chain.md) copies from the descriptors that it verified. The copy also computes the
content's checksum again, and the volume stays `importing` unless it equals the verified one. That covers writes in place,
the reopened files of a very long chain, and chains of 0.4.0.

**Cost.** One CRC for each copied block.

**Tests.** `test_restore_keeps_reading_a_base_that_is_replaced_after_its_verification` and
`test_restore_fails_if_the_export_changes_after_its_verification`.
