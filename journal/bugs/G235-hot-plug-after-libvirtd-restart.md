# G235: after a restart of libvirtd, a running domain refused every vhost-user disk

**Found by** an independent model tester, on the real programs.

**Symptom.** `virsh attach-device` and Nova's attach failed with `'vhostuser' requires shared memory`, until the domain migrated.

**Cause.** libvirt's `qemuValidateDomainDefVhostUserRequireSharedMemory` has one rule for a domain with NUMA cells and another for a domain
without. In 9.0 the second fails after a restart. Probably it needs the machine type's default RAM id, which the status file lacks;
only a later version's source was read, which has no such condition. Neither the manual's XML nor Nova's had a cell.

**Fix.** The manual's XML has one cell. With `shared_memory`, the Nova module adds one to each new domain that has none.
It does not use `hw:numa_nodes=1`, which would also confine the instance to one node of the host.
A live migration or a resume uses the running domain's XML, so existing instances keep their layout.

**Cost.** Such a guest sees one NUMA node in its ACPI tables.

**Open.** A running domain cannot gain a cell. One that started without it has the bug until it restarts with the new XML.

**Tests.** `test_instance_with_shared_memory_has_a_numa_cell` and `test_domain_with_numa_cell_gains_a_disk_after_libvirtd_restart`.
`test_domain_without_numa_cell_gains_a_disk_after_libvirtd_restart` is the expected failure.
