# L6: returning hosts deleted a volume's only copies

**Found by** an independent model tester who followed up earlier leads.

**Symptom.** Two members were down at a volume's first attachment. etcd was lost while the three hosts with the data
were down. Within 15 s of their return, all three deleted their replicas.

**Cause.** The orphan collector took a missing record, and NotFound from two members, for a deletion. A member that
never created its replica gives the same answer.

**Fix.** Two members must report a deletion marker. A host of 0.4.0 reports none, so the replica stays until the
upgrade. A kept replica is logged. The collector also ignores an unproven record.

**Cost.** A deleted volume's replica whose tombstone was lost stays if its peers' disks were replaced too.

**Test.** `test_returning_hosts_keep_the_only_copies`.

**Rejected.** A marker that says whether the volume or the member was deleted changes the store's log format. Two
markers seemed to suffice, because the second removal needed three complete members with a newer record than this replica's.
[L66](L66-omitted-volume-deletes-itself.md) shows that they do not.
