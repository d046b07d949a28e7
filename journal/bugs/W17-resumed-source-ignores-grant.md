# W17: a resumed source took its volume onto a host with a grant

- **Found by** an independent model tester of the guards.
- **Symptom:** the source got its grant right after the switchover. When the migration failed, its VM either took the
  disk back under the grant, or was refused it (W11).
- **Cause:** the grant ignored a source that can still resume.
- **Fix:** a grant or removal waits while the predecessor on that host has a connection or a running domain, unless the
  owner has written. Refusing the automatic abort would only leave a running VM without its disk. A host that is down is
  exempt, because an idle volume would block it forever.
- **Cost:** four calls for each volume that has migrated from the host, before the grant.
- **Test:** `test_grant_waits_while_a_source_can_resume`.

**More tests:** `test_removal_waits_while_a_source_can_resume`.
