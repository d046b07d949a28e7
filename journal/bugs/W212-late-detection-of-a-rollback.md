# W212: commands use a rolled-back etcd until a host detects it

- **Found by** an independent model reviewer, as a limit in the manual that had no report.
- **Symptom:** etcd's data directories return to an earlier state, and a new placement leader uses it before any host. `volume show` then reports an attached volume as detached.
- **Cause:** such a rollback also restores the Raft log, so only a process that knows a later state can [detect](../../docs/recovery.md#detection) it. The leader's writes raise etcd's revision.
  Once that has passed the last one that a running host has seen, the revision shows nothing to that host either. In the simulator, an owner that reached etcd again had not frozen the metadata after 30 s; its restart did.
- **What holds:** the members still fence a former owner, and no command without `--force` destroys data.
- **Open.** No fix was tried. Asking a volume's members before each answer would make commands fail while they are down.
- **Test:** `RolledBackEtcdReportsNoAttachedVolumeAsDetached` is an expected failure.
