# G19: a second machine with a host's name took its stores out of service

Recorded in an audit of the promises; reproduced by an independent model tester of the protocol.

**Symptom.** The newcomer declared the real host's stores lost, and the two fenced each other without end.

**Cause.** A start assumed that the previous daemon had ended.

**Fix.** A daemon whose address differs from the recorded one first calls that address, and exits if the host answers.

**Cost.** One etcd read in each start, and up to 5 s after a change of address. A planned restart skips both.

**What remains.** A host that is paused or cut off at that moment looks like a dead one that is being replaced. Its data is kept.
The newcomer sees the same silence in both cases, so only a new operator's command could tell them apart. These were considered, and not built:

| Option | Why not |
|---|---|
| Refuse to start unless the address refuses the connection | A powered-off machine is silent too. Only `host remove` clears the record, and it cannot finish in a cluster of three hosts. |
| Refuse if the address accepts a TCP connection | It covers a pause but no partition, and a proxy or another daemon on that port would block a replacement. |
| Stop one daemon once both answer | Either may be the one that runs guests. |

**Tests.** `test_duplicate_host.py`.

**In 0.5.0** a daemon with a new address must have one of the host's recorded stores, or the operator's `replaced_address`. The key names the old
address, so that one left in a configuration permits nothing later. A copy of the host's disks, started while the host is silent, still passes:
it has every byte that the host would have after a change of address.

**More tests:** `test_duplicate_of_a_running_host_is_refused`.

**After 0.5.0** the host's stores suffice only if the old address refuses the connection or presents another certificate, which shows that the host does not run there. A silent address needs
`replaced_address` (`test_copy_of_the_disks_of_a_silent_host_is_refused`). The cost is one line of configuration when a machine's IP address changes; the error prints it.

The first version required it for every new address, and deleted the inspection of the directories. That stopped the tests that move a stored cluster to another
loopback address, and so would have stopped any such script. A firewall that rejects connections still looks like a stopped daemon. A duplicate also still starts if etcd has lost the
host's record and the host has not reached it since: no process that it can ask knows the name.
The second version overlooked hosts that exchange their addresses, which `test_hosts_restart_with_each_others_ports` and 4 of 9,000 seeds showed.
The simulated operator now also declares an address that a host has published during a freeze.
