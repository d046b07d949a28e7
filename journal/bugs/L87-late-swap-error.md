# L87: a late error in a retype discarded acknowledged writes

- **Found by** an independent model tester of OpenStack, and a review of the assumptions about other software.
- **Symptom:** the placement service was down at the end of a retype of an attached volume. Cinder deleted the new volume, to which the guest had written.
- **Cause:** the docs excluded migration between backends, but an attached volume needs no os-brick connector, so Nova's swap ran. Nova takes any exception after QEMU's pivot for a failed swap.
- **Fix:** the Nova driver refuses a swap that belongs to a migration between backends. In an administrator's swap, a failed release of the old volume is only logged, and the driver itself deletes the old attachment, with unlimited retries.

**Rejected:** only logging the failed disconnection, as the report proposed. Nova's `_swap_volume` next deletes the old attachment, which
needs the same placement service for its fence. That exception skips the update of the block device mapping, so a hard reboot again starts on
the old volume. Reporting a fence that has not happened would be [L90](L90-last-connection-keeps-a-writer.md). A failed `attachment_complete` has the same effect with any backend.

**Tried and withdrawn:** refusing every swap. Tempest's `test_volume_swap`, which the manual counts as passing, needs it.

**Second fix.** A failure of Nova or Cinder right after the pivot of an administrator's swap still returned the instance to the old volume, because Nova's manager saves the
block device mapping last. The driver now saves it itself, before any further call to Cinder. For the time between the pivot and that save, it first writes a record into the instance's
metadata. While that exists, the old volume is refused with an error that names the new one. A pivot that fails and provably leaves the old disk removes the record, because Nova also pivots after a failed copy.

| Option | Why not |
|---|---|
| Only save the mapping early | A kill of nova-compute after the pivot still loses writes. |
| Write the record before the copy | A host's failure during the long copy would refuse an evacuation, although the old volume is current. |
| Keep the record in the mapping's connection information | Nova replaces that in an evacuation, a resize and an unshelve. |
| Keep it in the system metadata | No API lets an administrator remove it. |
| Pause the guest from the pivot until the save | The pause lasts as long as any outage of the database, and a resume after a kill has the same bug. |
| Repair the mapping at the next start | After a host's failure, nothing shows whether the pivot happened. |

These were compared by reading Zed's source. A tenant can remove the record, which affects only that tenant's instance.

**Untested** (from reading): `unrescue` connects no volume, so after a failed swap and a rescue it may start the old definition despite the record.

**Cost:** that retype, which was undocumented and worked without a fault, now ends with `migration_status=error`.

**Tests:** `test_migration_between_backends_is_refused_before_the_swap`, `test_swap_outlasts_an_outage_after_the_pivot`. For the second fix, `test_mapping_names_the_new_volume_after_the_pivot`,
`test_old_volume_is_refused_if_nova_exits_after_the_pivot` and the two after it, on mocks, and `scripts/demo-openstack.sh --swap` on the real services.
