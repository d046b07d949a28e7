# L15: a written or corrupt export restores wrong data

**Found by** an independent model tester of the backup tools. The missing checksums were a documented limit.

**Symptom.** After `qemu-img commit` into an export, or with one inverted byte, `export --base` and `restore` exited
with 0, and the restored volume had wrong blocks.

**Cause.** Exports had no checksum. They relied on QEMU clearing an unknown autoclear bit, which it does not do when it
reopens a backing file for writing.

**Fix.** A second header extension, `rmri`, has three little-endian 64-bit fields. 0.4.0 and QEMU ignore it.

| Field | Value |
|---|---|
| Content checksum | The sum modulo 2^64, over the nonzero 4 KiB blocks of the whole chain, of `crc64_ecma_refl(index, block) * (2 * index + 1)` |
| Owner's process id | See [L26](L26-base-from-another-history.md). |
| Header checksum | CRC32C of both export points and of the two fields above. A corrupt sequence would make the next overlay omit blocks. |

A checksum of each file's bytes was considered. The content's is better: it covers bases that 0.4.0 wrote, costs one read
of the volume's data however long the chain is, and ignores damage in blocks that an overlay replaces. It cannot name
the damaged file. An export with `--host` gets the extension after `qemu-img` has written the image.

**Not fixable.** Raw images, and chains that only 0.4.0 wrote, have nothing to verify against in a restore.

**Cost.** An export reads its output once more, and its base's content. A restore reads the content twice.

**Tests.** The first three in `tests/integration/test_export_integrity.py`.

**More tests:** `test_modified_chain_file_is_refused`, `test_export_through_a_socket_has_a_checksum`,
`test_restore_fails_if_the_export_changes_after_its_verification`.
