# G246: a second machine with a host's name and address starts

- **Found by** an independent model reviewer, as a limit of [G19's fix](G19-duplicate-host.md) that had no report.
- **Symptom:** a second machine with a host's name and key starts beside that host, with G19's effects. It needs the same address, an etcd that has lost the host's record, or a copy of the host's disks while the host's address refuses connections.
- **Cause:** the check asks only the address that etcd records, and only if the new daemon has another one. With the same address, the start looks like that of a host whose disks were replaced.
- **Open.** No fix was tried. A call to its own address reaches the new machine, so only the placement service or the other hosts could notice two daemons, and either may be the one that runs guests.
- **Tests:** `DuplicateHostWithTheSameAddressIsRefused` and `DuplicateHostIsRefusedBeforeTheHostReachesAnEmptyEtcd` are expected failures.
  The third case has none: to the new daemon it equals `test_host_moves_to_another_address_with_its_stores`, which must start.
