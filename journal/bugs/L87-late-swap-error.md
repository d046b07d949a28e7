# L87: a late error in a retype discarded acknowledged writes

- **Found by** an independent model tester of OpenStack, and a review of the assumptions about other software.
- **Symptom:** the placement service was down at the end of a retype of an attached volume. Cinder deleted the new volume, to which the guest had written.
- **Cause:** the docs excluded migration between backends, but an attached volume needs no os-brick connector, so Nova's swap ran. Nova takes any exception after QEMU's pivot for a failed swap.
- **Fix:** the Nova driver refuses a swap that belongs to a migration between backends. In an administrator's swap, a failed release of the old volume is only logged, and the driver itself deletes the old attachment, with unlimited retries.

**Rejected:** only logging the failed disconnection, as the report proposed. Nova's `_swap_volume` next deletes the old attachment, which
needs the same placement service for its fence. That exception skips the update of the block device mapping, so a hard reboot again starts on
the old volume. Reporting a fence that has not happened would be [L90](L90-last-connection-keeps-a-writer.md). A failed `attachment_complete` has the same effect with any backend.

**Tried and withdrawn:** refusing every swap. Tempest's `test_volume_swap`, which the manual counts as passing, needs it.

**Limit:** a failure of Nova or Cinder right after the pivot of an administrator's swap still returns the instance to the old volume. The new one keeps its data.

**Cost:** that retype, which was undocumented and worked without a fault, now ends with `migration_status=error`.

**Tests:** `test_migration_between_backends_is_refused_before_the_swap`, `test_swap_outlasts_an_outage_after_the_pivot`. For the limit, `test_mapping_names_the_new_volume_after_the_pivot` is expected to fail.
