# L38, W13: an NBD destination that runs without its volume

**Found by** independent model testers of clients and of guests. When the reply to libvirt's last phase is lost, both
instances run. The source wrote, and the destination's first write then took the volume (L38). If the source's host died
before its hook, the destination's reads waited without end (W13). If both QEMUs died at once, the volume stayed
attached (W13).

**Cause.** Only a write or the source's hook switched an NBD volume over. In the last case, each hook passed the volume
to a host whose VM had exited since it asked.

**Fix.** The destination's background process completes the migration once libvirt says that the domain runs. The hook
completes only a migration that is still prepared. After it has passed a volume on, it detaches it if that host has
released the domain meanwhile.

**Remains.** The source of L38 can still write until the next poll, for about 250 ms, and the destination then takes the volume.
No fix is possible in the hook or in NBD. libvirt runs no hook when it stops or resumes a guest, and QEMU sends no NBD request then.
So that write looks exactly like the last one before the pause of a successful migration, which must be acknowledged. Asking libvirt
at the switchover would put `virsh` into every pause, and waiting for the source's hook would add QEMU's exit to it. libvirt's events
would only shorten the window. `test_only_one_nbd_instance_writes_if_libvirt_runs_both` is an expected failure.

**Tests.** `test_volumes_follow_a_running_destination_without_the_release_of_the_source` and
`test_volume_returns_to_no_source_that_has_released_its_domain`.

**Later.** A resumed source now cancels the preparation before it writes: see [the design](../one-writing-instance.md).

**More tests:** `test_second_migration_does_not_hide_the_end_of_the_first`,
`test_source_does_not_write_while_its_status_file_may_be_outdated`.

**Later.** libvirt before 8.5 cannot tell two migrations apart, so the hook refuses its migrations of domains with an NBD disk
(`test_migration_from_a_libvirt_without_job_ids_is_refused`).
