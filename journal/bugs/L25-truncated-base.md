# L25: `--base` accepts a truncated file

**Found by** an independent model tester that followed up leads from reading the code.

**Symptom.** An incremental export on a truncated base exited with 0, and could not be restored.

**Cause.** The export read only the chain's headers.

**Fix.** It runs the restore's [verification](L15-export-checksums.md) on the base before it copies.

**Cost.** Every incremental export reads the base's content from the backup's disk. A check of the lengths alone would
be cheaper, but would extend a corrupt chain.

**Test.** `test_modified_chain_file_is_refused`.
