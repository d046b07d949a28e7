# L39: a stale source kept its unwritten disk

**Found by** an independent model tester of clients. The destination of a failed migration had written one of two
vhost-user disks. The resumed source kept the other, and wrote to it.

**Cause.** The destination's hook detached from the source only the volumes that it had returned itself. Here the
source's automatic abort came first.

**Fix.** After a write on the destination, the hook detaches every volume of the domain that the source has.

The source could still write until that hook ran. Three rules close that window:

- A resumed source takes no volume of a libvirt domain back by itself. Its requests wait for the destination's hook.
- The domain's first NBD write on the destination waits for the switchover of all its volumes. The first version skipped those without
  a client, but after a crash of the daemon QEMU reconnects only the disks that it uses. The request now ends with the writer's connection.
- The hook returns no volume while one of the others does not serve, and so cannot say whether it was written.

**Cost.** After a failed migration, such a source waits while the placement service is down. If the destination's host has
rebooted, it waits for `volume abort-migration`.

**Tests.** `test_stale_source.py`, `test_stale_source_loses_a_volume_that_it_took_back_by_itself`.
