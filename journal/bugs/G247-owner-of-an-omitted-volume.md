# G247: the owner of a drain outlasted a recovery that omitted its volume

- **Found by** the maintainers, in 2 of 48 runs of `test_markers_of_removed_members_delete_no_replica_of_an_omitted_volume`.
- **Symptom:** the volume's hosts returned and kept their replicas, but did not log the warning that asks for another recovery.
- **Cause:** a host keeps the attachments of an omitted volume while it has a guest of that volume, even one that has just detached. It kept the drain's internal attachment too, and a replica with heartbeats is not compared with etcd.
- **Fix:** the host ends the volume's internal attachments, as it already did without a guest.
- **Test:** `ReturningHostsReportAVolumeThatWasOmittedDuringItsDrain`, which fails for each of its seeds without the fix.
