# L149, L150: a forced deletion of a detached volume destroys writes that its salvage lacks

**Open. Found by** an independent model tester of [L59's fix](L59-deletion-destroys-unsalvaged-writes.md), in 4 of 4 runs each. Version 0.5.0 loses the same writes.

**Steps.** On five hosts, stop one copy's host, write, and detach. Stop the other hosts, start the first, and salvage the volume. The salvage reports that it may lack writes.

| Id | Then | Cause |
|---|---|---|
| L149 | Restart the placement service, run `volume delete --force`, and start the hosts. They delete their replicas. | The salvage is only in the leader's memory, and a detached volume needs none to be deleted. |
| L150 | Start two or more of the hosts, and run `volume delete --force`. All replicas are deleted. | A deputy opens a new epoch, which makes the deletion ignore the salvage. So does a later write that it finds. |

**Fix of L150,** in the history but not applied: "placement: apply a salvage's protection in later epochs, and refuse a deletion beside a later write (L150)".
With it the steps keep the write, with two and with four returning hosts. Its scenario covers only the later write. It has had no full test run.

**Untried fix of L149.** Store the salvage's end and awaited hosts in etcd, and report a failure to do so.
