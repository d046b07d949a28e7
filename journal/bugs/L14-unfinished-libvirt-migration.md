# L14: a placement outage at the end of `virsh migrate`

**Found by** an independent model tester of guests. An idle NBD disk stayed with the source. A start there then
ran a second instance, and a migration back lost the disk.

**Cause.** libvirt ignores a failed `release`, and nothing repeated it. `prepare` took the recorded owner for
the VM's host. By the same mistake, a migration to a third host replaced the preparation that the VM was using.

**Fix.** `prepare` first passes this host's volumes to any host that has their VM, and fails while such a host
does not answer. A third host refuses. Separately, a background process repeats a failed release. It changes
only the domain's own attachments while they are unused, and a new claim of the volume cancels it.
Safety does not depend on that process.

**Cost.** One more request per volume at a start. A start waits for the other host of an unfinished migration.

**Tests.** Those marked L14 in `tests/integration/test_libvirt_hook_faults.py`.

**More tests:** `test_volumes_follow_the_domain_after_a_placement_outage`, `test_unfinished_migration_admits_no_second_instance`,
`test_domain_migrates_back_after_an_unfinished_migration`.
