# L104: `domain add-volume` lets both instances of a domain write

**Found by** an independent model tester of clients and connectors.

**Symptom.** libvirt ran both instances of a domain with one volume. The destination added a volume, wrote to it and was destroyed. The first
volume then returned to the source, which wrote too.

**Cause.** Hot-plug recognized an unconfirmed source by the daemon's list of incoming volumes, which a single volume does not have.

**Fix.** Hot-plug and the hook's background process share `exclude_migration_source()`. It starts from the source's attachment id in each claim,
and fails until that source has confirmed its exit or the destination has written. It records the result in the claims.

| Rejected | Why |
|---|---|
| A list for one volume too | The daemon would rewrite a block before the guest's first write, which lengthens the pause. |
| A marker that `prepare` creates | Domains that arrived under 0.5.0 lack it. |

**Cost.** A domain with one volume that has not written since its migration now also needs its source's confirmation for a hot-plug.

**A regression.** Version 0.5.0 recorded the source's exit only by removing the lists. So a domain with several volumes that had arrived under it was refused while that source
was down. Absent lists now count as proof again (`test_removed_lists_of_the_previous_release_prove_the_exit_of_the_source`). For a single volume no proof exists, and the error names
`attach --force`, which fences the source and keeps the guest.

**Test.** `test_only_volume_admits_no_other_while_its_source_can_regain_it`.
