# L52: `volume import` accepted documents and a truncated disk with 4 KiB sectors

**Found by** an independent model tester of the operator's tools. HTML with a leading newline or in upper case, XML with a byte order mark,
and half of a GPT disk with 4,096-byte sectors were imported with exit code 0.

**Cause.** Documents were matched by exact prefix, and the GPT header was expected at byte 512.

**Fix.** Markup is recognized in any case, after a byte order mark (UTF-8 or UTF-16) and whitespace, and with any root
element. The GPT header is searched at each sector size up to 4,096 bytes.

**Limit.** An MBR does not record its sector size, so its check still assumes 512 bytes.

**Test.** `test_import_recognizes_variants_of_documents_and_sector_sizes`.

A later [review of the limits](../contract-limits.md) refuted this limit, and describes the fix.

**More tests:** `test_import_infers_the_sector_size_of_an_mbr`.
