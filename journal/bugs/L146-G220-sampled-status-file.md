# L146 and G220: the hook's watcher guessed after a late poll

**Found by** two independent model testers, with a real libvirt and guest.

**Symptom.** L146: after a stall of the watcher, `virsh restore` accepted a memory snapshot that later writes had outdated. G220: it refused the only image of a save.

**Cause.** The watcher sampled libvirt's status file, and inferred from the time between two polls whether it had missed a snapshot.

**Fix.** It [reads every version](../status-history.md) from a fanotify queue. That entry also has the one case that remains.

**Two leads of the same testers.** A save whose libvirtd died kept its id, although its image may be complete; the id now changes. A restore read the data directory
first, and blocked if that hung; it now does so only if etcd has no proof.

**G236, a regression of that fix,** which another independent model tester found: after an incomplete version or an overflow, the new id waited for the next version, which was
the save's, so a valid save was refused. The watcher now writes the metadata at once, and repeats the id's replacement while `/run` is full.

**Without a free inode,** libvirt creates no version, so a later save had the snapshot's id. The watcher now [checks for that shortage](../status-history.md#a-file-system-without-a-free-inode)
once a second, and replaces the id after it. A save that overlaps the shortage is refused. Still open: a shortage that covers a whole snapshot but no check, and any other failure of libvirt's `open()`.

**Tests.** For the inodes, `test_memory_snapshot_without_a_free_inode_is_not_restored`. For G236, `test_save_is_restored_after_an_incomplete_status_file`, which fails with the fix reverted. No test covers the repetition while `/run` is full.
In `tests/qemu/test_libvirt_instances.py`: both `test_memory_snapshot_during_a_stall_...`, `test_save_is_restored_after_a_stall_and_a_failed_save` and
`test_save_that_libvirtd_has_not_finished_changes_the_id`. `test_only_the_save_after_a_restart_of_the_hook_is_restored` has its running case again.
In `tests/integration/test_libvirt_hook_attachments.py`: `test_restore_that_etcd_permits_reads_no_data_directory`.
