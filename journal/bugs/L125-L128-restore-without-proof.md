# L125 to L128, W166: libvirt restored memory that was older than its volume

**Found by** an independent model tester of clients and connectors, in [L103's fix](L103-memory-snapshot-restored.md).

**Symptom.** `virsh restore` or `virsh start` succeeded, and the guest's memory lacked later writes.

| Id | Cause |
|---|---|
| L125 | A takeover recorded the last writer before etcd had the snapshot's id. |
| L126 | A failed start deleted the mark that had the only copy of that id. |
| L128 | A migration overtook the id. |
| W166 | A delayed watcher missed the snapshot of a paused domain. |
| L127 | `volume attach` adopted the attachment that a saved domain had left, so a client wrote with the domain's id. |

**Fix.** A restore [needs proof of a save](../proof-of-a-save.md), which also covers a killed watcher and a failed host. For L127, an attach without a domain refuses the attachment
of a stopped one, or replaces it with `--force`. A start no longer adopts one whose client disconnects during the start, which the tester found by reading.

**Later.** The leftover attachment's sockets [admit no client](L127-L147-writes-with-a-saved-id.md).

**Tests.** In `tests/qemu/test_libvirt_instances.py`: `test_memory_snapshot_that_the_hook_has_missed_is_not_restored`, `test_only_the_save_after_a_restart_of_the_hook_is_restored`,
`test_save_after_a_takeover_is_restored_on_another_host`, `test_save_that_etcd_has_not_recorded_is_restored` and `test_save_is_not_restored_after_a_forced_attach_on_its_host_has_written`.
