# L16: a chain in dated directories cannot be restored

**Found by** two independent model testers: of the backup tools, and of earlier reports.

**Symptom.** With one directory for each export, export 170 succeeded, and its restore failed with "File name too long".

**Cause.** Each level appended `../DIRECTORY/` to the path, until it exceeded `PATH_MAX`. `qemu-img`, which did the
restore's copy, does the same.

**Fix.** Each base's directory is resolved, and `ExportReader` reads the chain in place of `qemu-img`. The checksums need
that reader anyway. It knows only the two layouts that exports have, and reopens files once half of the descriptor limit
is used, so neither paths nor descriptors bound a chain. Giving `qemu-img` each file in a nested `json:` name was not
built: the length of an argument would be the next limit.

**A mistake on the way.** The first reader took a discarded extent for data at file offset 0. The checksum cannot show such
a bug, because the same reader computes it. The stored chain's SHA-256 values did.

**Cost.** A restore reads with one thread and no concurrent requests.

**Test.** `test_stored_chain_is_restored_and_extended`, on a chain that 0.4.0 wrote and cannot restore.
