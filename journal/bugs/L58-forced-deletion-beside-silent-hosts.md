# L58, L59: a forced deletion destroyed writes on silent hosts

**Found by** an independent model tester of the fixes. After a recovery without three partitioned hosts, `volume delete
--force` deleted the volume that they still served (L58). After a salvage, members returned to the owner but not to the
placement service, and the deletion removed writes that the copy lacked (L59).

**Cause.** An unproven record counted as unserved, which holds only for sealed hosts. A salvage was remembered by its time.

**Fix.** A volume whose data is unproven needs a salvage, or `host remove` for each awaited host that is down. A salvage
stops counting once a member reports a commit beyond its end.

**Limit.** Writes that reach only silent hosts after a salvage stay invisible. The operator has then declared those lost.

**Test.** `test_forced_deletion.py`.

A later [review of the limits](../contract-limits.md) refuted this limit, and describes the fix.

**More tests:** `test_unproven_volume_is_kept_while_its_hosts_are_silent`, `test_salvage_permits_no_deletion_of_later_writes`,
`test_salvage_permits_no_deletion_of_a_write_whose_commit_no_member_knows`.

**More tests:** `SalvagePermitsNoDeletionOfAWriteWithoutACommitPoint`.
