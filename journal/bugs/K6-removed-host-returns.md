# K6: removed hosts that returned proved an outdated record

- **Found by** a model reviewer of the documented assumptions, by reading.
- **Symptom:** hosts are removed while they are down, and the volume continues without their votes. They return after a loss of etcd, and a recovery that lacks
  the new members takes their record as proven.
- **Fix:** every data directory already records the finished removals. A member is now unseen if its host's removal is later than the record, so the volume
  is as unproven as if the host had stayed away.
- **Test:** `HostsThatReturnAfterTheirRemovalProveNoEarlierRecord`; the mutation `removed_host_proves_nothing`.

**The rest has no fix.** After a rollback, any host that knows of the removal freezes the metadata when it reaches etcd, by its label's revision. If no such host runs,
every running process and etcd are in a state that they also had before the removal, in which they must serve. The same holds for a recovery that reaches no such host,
for a removal that has not finished, and for a lost store, of which only etcd and its host's other directories know.
