# L87: a late error in a retype discarded acknowledged writes

- **Found by** an independent OpenStack tester, and a review of the assumptions about other software.
- **Symptom:** the placement service was down at the end of a retype of an attached volume. Cinder deleted the new volume, to which the guest had written.
- **Cause:** the docs excluded migration between backends, but an attached volume needs no os-brick connector, so Nova's swap ran. Nova takes any exception after QEMU's pivot for a failed swap.
- **Fix:** the Nova driver refuses a swap from or to a remora volume, before it connects anything.

**Rejected:** only logging the failed disconnection, as the report proposed. Nova's `_swap_volume` next deletes the old attachment, which
needs the same placement service for its fence. That exception skips the update of the block device mapping, so a hard reboot again starts on
the old volume. Reporting a fence that has not happened would be [L90](L90-last-connection-keeps-a-writer.md). A failed `attachment_complete` has the same effect with any backend.

**Cost:** that retype, which was undocumented and worked without a fault, now ends with `migration_status=error`.

**Tests:** `test_swap_is_refused_before_the_guest_writes_to_the_new_volume`.
