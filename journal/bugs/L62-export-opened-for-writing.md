# L62: an export that QEMU had opened for writing was not verified

**Found by** an independent model tester of the operator's tools. After `qemu-io -c read` and one flipped bit, `volume import`, and
`volume restore` of an export with `--host`, copied wrong data silently. docs/backup.md promised a refusal.

**Cause.** Such a file was treated as an ordinary image ([L15](L15-export-checksums.md)).

**Fix.** Both commands verify every image that has the checksum's header extension, also an overlay into which `qemu-img rebase` has
merged its base. They refuse a mismatch unless `--allow-modified` is given.

**Correction,** found by an independent model tester of the fix. `rebase` omits a block's zero sectors, which the reader took for corruption.
It now reads such a block by sector in an image without a base.

**Rejected.** The first change only printed a notice. A persistent dirty bitmap in each export would show whether QEMU has written,
but would leave an image unverified that was written and then damaged.

**Cost.** QEMU does not update the checksum, so a flipped bit and a guest's write leave the same file. A script that exports a volume,
changes the image in place and imports it therefore needs the option. Exports of 0.4.0 have no checksum, and do not need it.

**Tests.** `test_export_opened_for_writing_is_verified` and `test_overlay_merged_with_its_base_is_verified`.
