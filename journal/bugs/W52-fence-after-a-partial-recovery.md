# W52: `host fence` succeeded although the host may have had a volume

- **Found by** a review of L7's fix, and reproduced on real processes.
- **Symptom:** after a recovery without three hosts, `host fence` of one of them detached nothing and succeeded.
- **Cause:** it trusts the records. An unproven one may name the wrong host, and an omitted volume has none.
- **Fix:** after its detaches, the command fails while any volume is unproven, or if the last recovery has marked the
  host as one of three or more that it lacked after a loss of data.
- **Cost:** those failures last until the volumes are resolved, or a recovery lacks fewer than three hosts.
- **Second fix:** an omitted volume's owner may be a surveyed host without a replica. Each inventory now lists the volumes
  that the host owns, and the recovery also marks a host with one that it omits. That costs one query of the I/O threads,
  which delays the seal by 1 s if one hangs.
- **Third fix,** found by an independent model tester of the second: `host maintenance` still granted that host. A volume that the host
  reports as its own and that etcd does not list now blocks the grant. The cluster's health does not show such a volume.
  A deleted volume's guest that waits after a partial recovery ([G45](G45-guest-of-a-deleted-volume.md)) blocks the grant too. That was kept, because the
  alternative is to call a host safe to reboot under a running guest.
- **Fourth fix:** a daemon that has restarted without its connections lists no volume, so its fence succeeded, and a recovery with the
  absent hosts then restored its attachment. An empty list is no proof. The recovery now sets `Generation.may_lack_volumes`, and
  the fence of every host fails until a recovery lacks fewer than three hosts that are not removed. It still detaches the known volumes.
  The first attempt had no exit: without a backup, etcd did not know the absent hosts, so `host remove` refused them. The recovery
  now writes a record for each.
- **Rejected:** a durable list of attachments on each host puts a sync into the migration's pause. A record of the fence, for a later
  recovery to apply, would be lost with etcd's data. Exempting a daemon that has loaded its attachments keeps more fences
  successful, but one with new disks may have loaded them from the empty etcd.
- **Limit:** a recovery under 0.4.1 has not set that field; repeat it after the upgrade. The case of a host of 0.4.0 ended with
  [wire format 3](../wire-format-3.md).
- **Tests:** `test_fence_after_recovery.py`, `test_fence_fails_for_a_host_that_may_serve_omitted_volumes`,
  `test_fence_fails_for_a_surveyed_host_that_serves_an_omitted_volume`. The second one had required the unproven success.
