# W107, W108 and G111: commands that overlooked an attached snapshot

**Found by** independent model testers of reports, the operator's tools and guests.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| W107 | `host fence` always failed for a host with an attached snapshot. | Its last check took the snapshot's empty attachment key for a guest's. | It skips empty keys. | `test_host_with_an_attached_snapshot_is_fenced` |
| W108 | `volume delete --force` ended a snapshot's reader on a healthy host. | `--force` skipped the check. | It skips only hosts that are down. | `test_attached_snapshot_prevents_a_forced_deletion_only_while_its_host_is_up` |
| G111 | After `snapshot detach`, a vhost-user guest's reads hung. | The export closed its connections, and QEMU waited to reconnect. | The export fails requests until its last client leaves, like a volume's. | `test_client_of_a_detached_snapshot_gets_errors_on_its_connection` |

**G171.** An independent model tester showed that W108's fix made an unproven volume with an attached snapshot undeletable: the deletion asked for a detach, which an
unproven record refuses. `--force` now skips the check for such a record. The test is `test_unproven_volume_with_an_attached_snapshot_is_deleted`.

**What remains.** A restart of the daemon does not keep the connections of a detached snapshot.
