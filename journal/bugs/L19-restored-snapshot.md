# L19: a fenced owner served after the restore of an etcd snapshot

**Found by** the simulator, which gave such seeds no verdict, and shown on real processes by an independent model tester.

**Symptom.** The owner and its spare missed a forced attach. After the restore they started first, and the fenced guest
read old data. With a new spare it acknowledged a write, which the recovery discarded.

**Cause.** Every detector compared etcd with something newer that a host knew. These hosts knew nothing newer, and to
them two silent members look like two dead ones, which the protocol must survive.

**Fix.** A restore keeps etcd's revision but starts a new Raft log. `RestoreDetector` compares the growth of both since
a key that it wrote. A daemon uses a reply only with a check that is at most 250 ms older, so it freezes the metadata
before it acts.

An independent model tester of the fixes and a review found three gaps in that version:

| Gap | Fix | Test |
|---|---|---|
| A write that was retried across the restore was applied before its reply was checked. | A write waits for a check that ended at most 250 ms earlier, and the detector freezes the metadata first. | `FreezePrecedesTheFirstWrite` |
| A snapshot from 0.4.0 lacks the key. | The log must then have an entry for each revision since the last recovery, or the first host's registration. | `test_restored_snapshot_without_a_raft_index_is_frozen` |
| Repeated grants of etcd's users extended the new log of a young cluster past the bound. | A grant runs the detector first. | `FreezePrecedesAGrantOfAccess` |

**Cost.** Two more etcd calls, and one more round trip, for a daemon's first request in 250 ms. An etcd that was
restored under 0.4.0 without a recovery freezes once, at the upgrade.

**Tests.** `test_restored_snapshot_freezes_hosts_that_know_nothing_newer`, `FreezesARestoredEtcdWhoseRevisionShowsNothing`.

**Remains.** A copy of etcd's data directory keeps its log.
`test_rolled_back_data_directory_of_etcd_keeps_a_former_owner_fenced` is an expected failure, and no fix keeps the
promise to survive two lost hosts. Compare two histories of a volume with owner A and members B and C:

1. B and C are destroyed, and etcd restarts. A must serve: `test_owner_serves_after_a_restart_of_etcd_with_two_members_lost`.
2. etcd's directory is copied. B takes over with C while all other hosts are paused. B and C stop, and etcd restarts
   from the copy. A must not serve.

etcd's files and the state of every running host are the same in both. Only the stores of B and C differ, and they
freeze the metadata when they start. A takeover that needed three members would leave a trace, but would not survive
two lost hosts either.

A snapshot restore is also missed if etcd denies the Status call to daemons and to the administrator, or if the
operator skips the grant there.

**Rejected.** Comparing the cluster id: a restore with the configured token keeps it. Waiting for all hosts but two after
each change of etcd's term: the loss of a rack with etcd's leader would stop all repair, and history 2 would still pass.

**Since 0.5.0.** [Witnesses](../witnesses.md) close the remaining case. With fewer than five members, that costs the reads after two failures.

**More tests:** `FencedOwnerServesNothingAfterAnUnnoticedRollback`.
