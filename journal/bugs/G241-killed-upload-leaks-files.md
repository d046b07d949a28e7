# G241: a killed image transfer left its files in Cinder's conversion directory

**Found by** an independent model tester, who saw it once.

**Symptom.** After a kill during an upload, `remora-partial-*` remained, with up to the volume's size.

**Cause.** At its start, Cinder deletes only the files whose names end with the backend's. Neither the export's partial file nor the driver's
raw images, of uploads and of downloads, had such a name.

**Fix.** All are in one directory for each backend, which `do_setup` deletes. Files that earlier versions have left remain,
because they may belong to another backend's running transfer.

**Test.** `test_start_deletes_only_its_backends_partial_files`.
