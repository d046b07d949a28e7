# L51: a slow hook let a fenced domain migrate

**Found by** an independent model tester of clients. Another `prepare` hook took 11 s. The fenced instance migrated, and overwrote
its replacement's data. The same delay failed the migration of a healthy domain.

**Cause.** The mark of the `migrate` hook expired after 10 s. `prepare` then attached the volume, and `started` took the incoming
QEMU for a restore.

**Fix.** An expired mark still makes `started` refuse an incoming QEMU, and `restore` removes the mark. The mark does not expire
if the XML names attachments, as that of a running instance does.

**Cost.** A healthy domain without the metadata still fails to migrate after such a delay. Dropping the expiry would let a start
after a failed migration take a running domain's volume, as in W12.

**Tests.** Those marked L51 in `tests/qemu/test_libvirt_incoming.py`.

**Correction**, found by an independent model tester of the fix. A definition from `virsh dumpxml` has the metadata too, so
an old mark made its start a migration, as in W12. The `migrate` hook now puts an id into the mark and the XML, and only a
match lifts the expiry. Test: `test_old_mark_does_not_apply_to_a_definition_with_metadata`.

**More tests:** `test_slow_prepare_hook_changes_the_outcome_of_no_migration`, `test_restore_ignores_the_mark_of_an_offline_migration`.
