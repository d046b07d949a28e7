# The rest of L127 and L147: later writes had the writer id of an image

**Found by** independent model testers, by reading the first fixes.

**Symptom.** `virsh restore` accepted memory that was older than its volume.

| Id | Cause | Fix | Test |
|---|---|---|---|
| L127 | Root could open the socket that a stopped domain had left, and write with its attachment's id. | A domain's socket without a reservation admits no client. | `test_socket_that_a_stopped_domain_has_left_admits_no_client` |
| L147 | An image of 0.5.0 matches the plain attachment id. Only the release replaced that, and a forced detach, a failed host or a migration has none that does. | After `record`, the follower stores `kUnprovenSaveId` in etcd, once the live XML has an id. No later save lacks an id, so none is refused for it. A save's id replaces it. | `test_memory_snapshot_from_before_an_upgrade_is_not_restored`, and the upgraded cases of two tests of valid saves |

**Cost.** One write to etcd for each volume of a domain that runs across the upgrade.

**No fix is possible** if the instance ends before that write. The record and the image are then those that 0.5.0 leaves after a valid save, which must be restored.
That case of `test_old_memory_snapshot_is_refused_after_a_fence` is expected to fail.
Root can also still write through the socket of a domain that runs, which corrupts that guest with or without a save.

## L156: a daemon of 0.5.0 dropped that id

An independent model tester let a daemon of 0.5.0 close the epoch, as a migration's destination or a fence's deputy. It stored the plain attachment id, and the image was restored.
The record now also has `upgraded_attachment_id`, which 0.5.0 preserves as an unknown field. A last writer with that plain id is read as unproven.
`last_vm` would have needed no new field, but a migration replaces it. Test: `test_old_memory_snapshot_is_refused_after_a_takeover_by_the_previous_version`.
`UpgradedInstanceTest` detects its three mutations in `snapshot_rules.toml`.

## K31 stays open

A killed background process has no small fix. The usual cause, the end of its control group, would kill a supervisor in that group too. The daemon cannot start
a replacement, because that needs root. libvirt runs no hook on the source of a migration or before a save, so none of remora's code runs there as root between the kill and its effect.
No change of the hook or the daemon can thus pass `test_domain_migrates_after_its_monitor_was_killed`. A migration could proceed without the monitor only by guessing whether its source has resumed.
A fix needs a new service with root privileges, which was not built. Meanwhile each effect is a refusal or a wait, which `remora-activate` ends.
