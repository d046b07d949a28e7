# W35: a failed export of several volumes replaces only the first image

**Found by** an independent model tester of the operator's tools, from another one's lead.

**Symptom.** The second rename of `export --overwrite` failed. The first image was new and the second was old, so the last
consistent set was gone.

**Cause.** The images were renamed one after another, with no rollback and no lock. Two concurrent exports could also
interleave their renames.

**Fix.** `PartialFile::publish_files()` locks one temporary lock file for each target, and keeps each replaced file under a
second name until all renames are durable. A failure restores them. It no longer needs hard links.

**Limit.** No system call renames several files at once, so SIGKILL or a power loss between the renames can leave a mixed
set. The other files of both sets are then `remora-partial-*`.

**Tests.** `test_export_publishes_all_images_or_none` and `PartialFileTest`.

**More tests:** `ConcurrentPublicationsLeaveTheFilesOfOne`.
